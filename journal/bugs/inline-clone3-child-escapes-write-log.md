# The child of an inline `clone3` escaped the write log

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

The inline writes of such a child were missing after a restore, with status 0.

## Cause

A filter cannot read the arguments of `clone3`, so it allowed the call.

## Fix

The filters for inline code trap every `clone3`. The handler repeats one that acts as `fork`, and invalidates the log. The child
of any other could not return through the handler, so that call gets `ENOSYS`, as it does before Linux 5.3 and in most containers,
and its caller uses `clone`.

## Cost

Inline code that creates threads with `clone3` and has no fallback gets that error. glibc is not affected.

## Test

Case `inline-clone3-child-escapes-write-log`.
