# A reader's lock on a replaced file blocked the job's lock on the new one

## Found by

Tester of the file fixes.

## Symptom

A reader's lock on a replaced file blocked the job's lock on the new one.

## Cause

The attempted fix of `file-lock-not-exclusive`.

## Fix

That fix is undone; see [its entry](file-lock-not-exclusive.md).

## Cost

`file-lock-not-exclusive` is open.

## Test

Case `flock-follows-replaced-file`.
