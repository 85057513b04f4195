# A link from a cache misses writes

## Found by

The list of known issues; reproduced by a developer.

## Symptom

The program links a file of `~/.cache` into the launch directory, and appends to the first name. The second keeps the old content, with status 0.

## Cause

Such a link joins no group, since a package manager makes thousands.

## Fix

A file of a cache is a source, like [one of an unprotected directory](bug-link-from-unprotected-directory-misses-write.md). The rename with which a restore replaces
it updates no link. Cost, counted: six markers per link from a cache. Left: a restore that gives the source another inode ends that relation.

## Test

Case `link-from-cache-misses-write`.
