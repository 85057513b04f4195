# A rollback skips a moved directory without a birth time

## Found by

The list of known issues; reproduced by a developer.

## Symptom

On ramfs, a line is twice in a file whose directory another process has moved and replaced with a link.

## Cause

`has_recorded_parent` (undo_log.rs) needs a birth time to tell the directory from a later one with its inode number.

## Fix

Open.

## Test

Case `rollback-skips-moved-directory-without-birth-time`, which is expected to fail.
