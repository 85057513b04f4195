# A take-over gives up if the creation of a file fails in an outage

## Found by

Tester of the core.

## Symptom

- **Trigger:** `respare run --take-over` has found the running job, and the shared file system returns `EIO` or `ESTALE` for the creation of its request file.
  That is so throughout an outage in which reads still work, and if any outage begins during the search.
- **Promise:** docs/operations.md: the job waits for the end of these errors. journal/bugs/take-over-finds-no-job-during-file-system-errors.md: so does a take-over.
- **Expected:** "waiting for the file system", and then the statuses 75 and 0.
- **Got:** status 2 at once: "cannot write .../take-over-JOB: Input/output error (os error 5) at path ...". The first job continues, but in a campaign it
  has lost its successor, and ends at its time limit.
- **Frequency:** every time. 2 of the first 8 random jobs with take-overs and outages hit it.
- **Control:** with `ENOSPC` in place of `EIO`, the take-over waits and succeeds.
- **4d09dfa5** gives up in any outage.

## Cause

`write_private_file` (cli/src/secret.rs) uses `NamedTempFile::new_in`. The crate `tempfile` wraps the error to add the path, which keeps its kind but makes
`raw_os_error()` return `None`. `is_outage_error` (publisher/src/error.rs) tests only the latter, so `repeat_during_outage` (cli/src/job_directory.rs) does not repeat.
By the code, `write_until_success(write_launcher_address)` after the switch gives up for the same reason. Other users of `NamedTempFile` on the shared file system are
`replace_file` (agent/src/addresses.rs), run/stdout_journal.rs, stdin/spool.rs and slurm/src/shared_file.rs.

## Fix

`write_private_file` and `propose_value` create their temporary file through `create_temporary_file`, which keeps the
`errno`.

## Cost
None.

## Test

The case `take-over-gives-up-when-creation-fails`.
