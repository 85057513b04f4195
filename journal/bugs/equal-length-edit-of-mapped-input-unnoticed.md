# Equal length edit of mapped input unnoticed

## Found by

Design review, then a tester.

## Symptom

With `--output-directory`, a rank maps an input through `O_RDWR`. After 5 epochs the user changes one digit in place.

Expected: the new value, or a stop, as after an edit that changes the length. Got: the old value and status 0. A `pread`
of a held descriptor does see the edit.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`has_same_content` in staging/src/readers.rs caches "equal" by the copy's `ChangeTime` alone, so it never reads a
changed original of equal length again.

## Fix

`has_same_content` keys its cache by the change times of both files.

## Cost

One more comparison after each change of the original.

## Test

Case `equal-length-edit-of-mapped-input-unnoticed`.
