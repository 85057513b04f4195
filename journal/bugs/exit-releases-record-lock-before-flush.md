# Exit releases record lock before flush

## Found by

Tester of fixes.

## Symptom

A tool that increments a counter under `lockf`, and leaves the flush and the unlock to `exit`, lost 60 of 400
increments.

## Cause

The fix of [implicit-close-hides-write-error](implicit-close-hides-write-error.md) closed a duplicate in the
library's destructor. That releases the POSIX locks of the process, before glibc flushes the streams. A failed `exec`
lost them too.

## Fix

If `F_OFD_GETLK` finds any lock on the file, the check uses `fdatasync` instead. A flag for the process's own locks was
rejected, since they outlive an `exec`.

## Cost

One lock query per checked writer, and a sync for a locked file.

## Test

The case `exit-releases-record-lock-before-flush`.
