# A rollback reverted a user's edit through a hard link

## Found by

A tester.

## Symptom

A lost step ran `touch` on a temporary hard link to an input. The rollback undid the user's append to that input.

## Cause

030076b0 overwrote the inode unless another writer was known.

## Fix

030076b0 is undone; see temporary-files.md.

## Cost

That bug is open again.

## Test

The case `rollback-reverts-edit-of-other-hard-link`.
