# A link from a cache misses writes

## Found by

The list of known issues; reproduced by a developer.

## Symptom

The program links a file of `~/.cache` into the launch directory, and appends to the first name. The second keeps the old content, with status 0.

## Cause

Such a link joins no group, since a package manager makes thousands.

## Fix

Open; nothing was built. [The fix for unprotected directories](bug-link-from-unprotected-directory-misses-write.md) finds a source by its inode, which a restore of a cache can change.

## Test

Case `link-from-cache-misses-write`, which is expected to fail.
