# Failed preallocation ends job

## Found by

Tester of files.

## Symptom

The disk has 512 KiB left, which is less than the 1 MiB that the job's own probe requires. The program calls
`posix_fallocate` for an output of 4 MiB, and ends with an error if that fails.

Expected: the job waits until the user frees space, and succeeds, as it does if the program only writes the file. Got:
no wait and no rollback; the job ends at once with the program's status 1.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`check_short_write` in crates/preload/staging/src/failures.rs reports a failed preallocation only if `f_bavail` is 0,
and tmpfs frees the blocks of a call that has failed. By the code, `log_change` and `posix_fallocate`
(writes/unrecorded.rs) never report EDQUOT.

## Fix

The rank reports a preallocation that does not fit, also under a quota. If the program then fails within 5 failure
timeouts, that counts as a full disk. A program that only probes for space goes on.

## Cost

A program that asks for more than the disk can ever hold, and then fails, ends only after `--unrecoverable-timeout`.

## Test

The case `failed-preallocation-ends-job`.
