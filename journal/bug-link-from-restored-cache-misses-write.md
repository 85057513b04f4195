# A link from a restored cache misses writes

## Found by

The developer of [the parent bug's fix](bug-link-from-cache-misses-write.md), as its remainder.

## Symptom

After a node failure, the staged link of a file in `~/.cache` misses the writes to that file, with status 0.

## Cause

By reading: the link follows an inode, and the restore gives the file another one.

## Fix

Open; nothing was built. The path alone does not identify the source, since another process can replace it.

## Test

Case `link-from-restored-cache-misses-write`, which is expected to fail.
