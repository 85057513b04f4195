# A rename onto an ancestor gave `EISDIR`

## Found by

Journal; reproduced by a tester.

## Symptom

`rename("x/a", "x")` gave `EISDIR` in place of `ENOTEMPTY`.

## Cause

The target's type was tested first.

## Fix

`check_move` tests for an ancestor first, and makes all checks before the first change.

## Cost

None.

## Test

Case `rename-onto-ancestor-wrong-errno`.
