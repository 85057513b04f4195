# With `--output-directory`, a file named `stdout` is not written, and the job succeeds

## Found by
Tester of the operator's tools.

## Symptom
Trigger: a job with `--output-directory` whose program or wrapper writes, creates or renames to the relative name `stdout`, or to a name below it,
and does not check the result (an unchecked `freopen`, a C++ `ofstream`, `cmd > stdout; next`, `mv log stdout`, `mkdir stdout`). No fault.

Promise: "A job leaves the files that it would leave under `mpiexec`" (docs/output.md), and the invariant of `file-errors`: the program gets an `errno`
only if a plain run would. The manual reserves `stdout/` only for `respare_get_output_path`; the table of refusals does not list it.

Expected: the text is published, or the job ends with status 2, as for every other write that respare cannot publish.
Got: the call fails with `EACCES`, stderr has one line `invalid output name "stdout"`, the text is nowhere, and the job ends with status 0.
A program that checks the call fails with "Permission denied" instead, possibly at the end of a long run.

Frequency: every run. Control: the name `output` passes, and so does `stdout` without `--output-directory`. 4d09dfa5 has it.

## Cause
`OutputDirectory::check_not_reserved` (publisher/src/directory.rs), called by staging/src/workspace.rs, returns `Refused(EACCES)` when the
root is the state root. That is forwarded to the program as an ordinary error, and nothing ends the job.

## Fix
The job ends with status 2 at that call, and names the remedy. The name belongs to the ranks' logs there, so the file cannot be published.

## Cost
A program that creates that name and does not need it no longer runs with `--output-directory`.

## Test
The case `output-directory-drops-file-named-stdout`. It accepts the text anywhere in the output directory outside `.respare`, or status 2 with a message that names the file.
