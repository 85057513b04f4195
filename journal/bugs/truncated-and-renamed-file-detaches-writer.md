# An outside writer loses a file that one epoch truncates and renames

## Found by

The developer of [the fix for changed files](renamed-and-changed-file-detaches-writer.md).

## Symptom

The process's later lines are lost, with status 0.

## Cause

The journal records a truncating open as a new entry, which is published with a new inode.

## Fix

Each lifetime records the name that its inode has had at the start of the epoch, which a truncating open keeps. A step that continues
the published inode is written as if the epoch did not unlink that name, so in place if another process may write the file. That also covers a
truncation after the rename. On a network file system it holds for files of up to 1 MiB, and now also for their changes without `O_APPEND`.

## Cost

Such a file is written once more. On a network file system, that counts toward the 256 MiB per epoch.

## Test

The cases `truncated-and-renamed-file-detaches-writer` and `network-change-and-rename-detaches-writer`, and
`appender_follows_a_file_that_one_epoch_changes_and_renames` with a crash at each fault point.
