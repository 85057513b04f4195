# A link from a cache misses writes

## Found by

The list of known issues; reproduced by a developer.

## Symptom

The program links a file of `~/.cache` into the launch directory, and appends to the first name. The second keeps the old content, with status 0.

## Cause

Such a link joins no group, since a package manager makes thousands.

## Fix

Open. An attempt made a file of a cache a source, like [one of an unprotected directory](link-from-unprotected-directory-misses-write.md), and passed the case. A rollback
restores a cache and gives its file another inode, however, so a link [stayed empty](rewritten-cache-empties-its-link.md) or
[kept a later version](regions-rollback-updates-link-from-cache.md), and [an open link ended the job](write-to-cache-with-open-link-ends-job.md). It is undone.

## Test

Case `link-from-cache-misses-write`, which is expected to fail.
