# Removing a directory deleted new entries

## Found by

Review of file errors.

## Symptom

Files that another node or an outside process created during an `rmdir` were deleted.

## Cause

The agent and the publisher each listed the directory, and later removed it recursively.

## Fix

Both call `rmdir`, so the kernel decides. The program gets `ENOTEMPTY`; the publisher keeps the directory behind a
tombstone. Renaming the directory away and back would fence the publisher, but a kill between the two would lose the
file.

## Cost

A publisher that is paused between its check of the lock and `rmdir` can remove an empty directory that its successor
has made.

## Test

Case `directory-removal-deletes-new-entries`.
