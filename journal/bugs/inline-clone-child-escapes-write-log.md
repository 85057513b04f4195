# The child of an inline `clone` escaped the write log

## Found by

Journal; reproduced by a tester.

## Symptom

Its writes were missing after a restore.

## Cause

Only `fork` and `syscall` invalidated the parent's log.

## Fix

The filters for inline code trap a `clone` without `CLONE_VM` and without a stack, which the handler can repeat. A
filter cannot read the arguments of `clone3`, so an inline one is still unseen.

## Cost

None.

## Test

Case `inline-clone-child-escapes-write-log`.
