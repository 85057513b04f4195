# A rollback skips a moved directory without a birth time

## Found by

The list of known issues; reproduced by a developer.

## Symptom

On ramfs, a line is twice in a file whose directory another process has moved and replaced with a link.

## Cause

`has_recorded_parent` (undo_log.rs) needs a birth time to tell the directory from a later one with its inode number.

## Fix

Without a birth time, the directory's file handle identifies it, as it does for the publisher (`InodeId`). ramfs has neither, but never reuses an inode
number before its counter wraps. Cost, counted: up to three calls per undo entry on such a file system. Left: FUSE without birth times.

## Test

Case `rollback-skips-moved-directory-without-birth-time`.
