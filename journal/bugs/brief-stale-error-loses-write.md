# Brief stale error loses write

## Found by

Tester of the core, in a sweep with outages of 3 ms.

## Symptom

A `write` or `pwrite` to a staged output fails with `ESTALE`, and so does the next request on its descriptor. The file system then answers
again, or only that descriptor stays stale. No process has removed the file. The program ignores the error.

docs/output.md promises a rollback, "even if the program ignores the error".

Expected: a rollback and the complete file. Got: no rollback, status 0, and a file without those bytes.

Frequency: 3 of 3, and once in the sweep; control 0. 4d09dfa5 has it.

## Cause

`is_only_file_stale` (crates/preload/staging/src/failures.rs) infers a removal by another host from a failed `fstatfs` and a later, successful
`statfs` of the launch directory, so `report_failed_write` reports nothing. Unlike `check_failed_close`, it does not test whether the working
copy still has its name.

## Fix

A stale descriptor counts as removed only if its name no longer has its inode, as for a close. That costs two calls after `ESTALE`.

## Test

The case `brief-stale-error-loses-write`.
