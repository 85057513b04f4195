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
1,007 blocks still available. A quota has the same effect, by reading; this kernel has no quota format. It is a lead of
KNOWN-BUGS.md section 3.

## Fix

Open. The finder proposes: After a short write to a staged regular file, write the rest until the kernel gives an error,
and pass that to `check_failed_change`. Exempt `RLIMIT_FSIZE` and the limit of 2 GiB per call.

## Test

Case `short-write-on-full-xfs-truncates-output`, which is expected to fail.
