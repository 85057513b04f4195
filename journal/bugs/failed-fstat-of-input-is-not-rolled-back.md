# Failed fstat of input is not rolled back

## Found by

A random sample of `file-error-reaches-program`.

## Symptom

The program's `fstat` of an open input fails once with `EIO`. Like an error of its `read`, that causes no rollback, so a
script that ignores the status of `cp` loses the copy.

## Cause

`report_failed_write` reports the error of a descriptor only for a working copy.

## Fix

`check_status_result` reports an outage error of `fstat` also for an input or a published file. `fstatat` and `statx` with an
empty path use it too; they reported nothing before. `ESTALE` stays the call's result while the launch directory answers, since
another host can have removed the file.

## Cost

A rollback for each such error.

## Test

The case `failed-fstat-of-input-is-not-rolled-back`.
