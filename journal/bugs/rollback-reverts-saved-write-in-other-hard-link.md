# A rollback reverted a saved write under another hard link

## Found by

A tester.

## Symptom

A saved step wrote one name of a temporary file, and a lost step removed the other. After the rollback, the second name
had the content from before the write.

## Cause

030076b0 gave every name of an inode its first original, but the image lists only the written name.

## Fix

030076b0 is undone; see temporary-files.md.

## Cost

That bug is open again.

## Test

The case `rollback-reverts-saved-write-in-other-hard-link`.
