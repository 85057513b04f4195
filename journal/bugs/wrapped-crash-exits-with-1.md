# A repeated crash behind a wrapper script gives status 1

## Found by

Tester of the control plane.

## Symptom

After the last rollback, a program that dies of SIGSEGV behind a wrapper script ends the job with status 1. `mpiexec`
gives the wrapper's status, 139.

## Cause

The supervisor reports the failure when the rank's socket closes, before the wrapper has exited. The later report,
which has the wrapper's status, is of the same kind and is dropped.

## Fix

The first report is as early as before, and has `is_status_pending`. When the wrapper exits, the supervisor repeats the
report with its status. The coordinator waits for that only if no rollback is left, for at most 5 failure timeouts.
The status is still 1 if the wrapper runs longer, or exits with 0.

Delaying the first report was rejected: a peer's error would arrive first, and end a job that a rollback can repair.

## Cost

A job that fails in this way ends up to 5 failure timeouts later, 10 s by default. Rollbacks do not wait.
`ProgramEnding` has one more field on the wire; it is in no stored format.

## Test

Case `wrapped-crash-exits-with-1`, which also has a wrapper that exits with 7, one that exits with 0 and one that keeps running.
