# Failed fstat of input is not rolled back

## Found by

A random sample of `file-error-reaches-program`.

## Symptom

The program's `fstat` of an open input fails once with `EIO`. Like an error of its `read`, that causes no rollback, so a
script that ignores the status of `cp` loses the copy.

## Cause

`report_failed_write` reports the error of a descriptor only for a working copy.

## Fix

Open, and not yet attempted.

## Test

The case `failed-fstat-of-input-is-not-rolled-back`, which is expected to fail.
