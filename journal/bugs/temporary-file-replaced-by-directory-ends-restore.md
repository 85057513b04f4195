# A directory in place of a temporary file ended a restore

## Found by

A tester.

## Symptom

A program replaced an existing temporary file with a directory. The next restore failed with `Is a directory`.

## Cause

`restore_original` renamed the original file onto the directory.

## Fix

It first removes the directory, which the earlier entries have emptied. A directory with another process's files stays,
and the restore still fails.

## Cost

One `lstat` per restored file.

## Test

Case `temporary-file-replaced-by-directory-ends-restore`.
