# A fenced rank created a file in a shared `/var/tmp`

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

The hosts shared `/var/tmp`, which the job had not changed before a fence. The old rank appended to its successor's scratch file there, and the job succeeded with wrong records.

## Cause

[The fence](fenced-rank-writes-shared-temporary-file.md) was created in advance only in `$TMPDIR`.

## Fix

A recovery creates it in every temporary directory on a shared file system. The caches in `$HOME` stay exempt. A full disk no longer fails that creation.

Cost: one `statfs` per temporary directory and recovery.

## Test

The case `fenced-rank-creates-file-in-shared-var-tmp`.
