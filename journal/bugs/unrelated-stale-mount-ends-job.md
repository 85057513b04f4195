# Unrelated stale mount ends job

## Found by

Tester of fixes.

## Symptom

`PATH` had a directory on a mount that gave `ESTALE` or `ENOKEY` for good. The job rolled back until it failed.

## Cause

Since the fix of [stale-file-system-hides-staged-file](stale-file-system-hides-staged-file.md), these errors failed
the round wherever the agent got them.

## Fix

`is_foreign_error` gives them to the program if the mount table shows that the path is on no file system with a staging
directory, nor on that of the launch directory. `EIO` and `ENOTCONN` still roll back there, since they can precede the
first output to that file system.

## Cost

One read of the mount table per such error.

## Test

The case `unrelated-stale-mount-ends-job`.
