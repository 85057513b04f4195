# Short write on full xfs truncates output

## Found by

Tester of the core.

## Symptom

The launch directory is on XFS, with 20 MiB left. The program writes 64 MiB with one `write`, and ignores the count.
Space is freed before the next epoch.

Expected: the job waits, rolls back and publishes 64 MiB, as on tmpfs. Got: status 0 without a warning, and a file of 16
MiB.

Frequency: 4 of 4; control 0 of 3.

## Cause

`check_short_write` (preload/staging/src/failures.rs) reports a short write only if `f_bavail` is 0. XFS stops with
1,007 blocks still available. A quota has the same effect, by reading; this kernel has no quota format.

## Fix

After a short write to a working copy, `complete_write` writes the rest, which succeeds or gives the error. It stops at
`RLIMIT_FSIZE` and at the kernel's limit per call. Writing one more byte as a probe would succeed on XFS, and rolling
back after every short write would punish one that a signal has shortened.

## Cost

Nothing for a complete write.

## Test

The case `short-write-on-full-xfs-truncates-output`.
