# A rollback kept the entries of an exchanged temporary directory

## Found by

Tester of fixes.

## Symptom

After the last epoch, a rank swapped two directories in `$TMPDIR` with `RENAME_EXCHANGE`, and another worker was killed. The
status was 0, and one directory also kept the other's file.

## Cause

`record_rename` walked only the entries of the source.

## Fix

An exchange is recorded as a rename in each direction.

## Cost

The undo log also copies the target's files.

## Test

Case `rollback-keeps-exchanged-temporary-entries`.
