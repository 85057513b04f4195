# A restore detached another process's descriptor of a locked file

## Found by

The list of known issues.

## Symptom

A rank holds a lock on a temporary file, and another process keeps it open. That process's appends after a restore are lost.

## Cause

A locked file always got a new inode, since a paused rank can still hold the lock.

## Fix

A file that the rollback has kept also keeps its inode, unless a lock on it lasts for 200 ms. Cost: that wait per such file; and a process that takes the lock directly afterwards
and keeps it fails the restore. Left: a process that holds a lock throughout cannot be told from a paused rank, and keeps the old inode.

## Test

The case `restore-detaches-other-writer-of-locked-file`.
