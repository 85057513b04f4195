# An outside writer lost a file that one epoch changed and renamed

## Found by

The developer of [the published renames](../published-inode-design.md).

## Symptom

A process held a log open. The program appended to that log and rotated it in one epoch. The process's later lines were lost,
with status 0.

## Cause

The change before the rename was published as a new file, since the name is unlinked later in the epoch. A rename before a change
was not published as a link, since its version is partial.

## Fix

The first step of a file that has existed before the epoch, and that a later step renames, is written in place if another process
may write it. A partial version can be linked too; an empty patch then gives it the attributes by which the next step and a
successor know it.

Left: on a network file system, files of over 16 MiB, and those that the program changes without `O_APPEND` before the rename; an
epoch without a replay; a file that the program truncates at its open.

## Cost

Such a file is written once more. On a network file system that holds for every appended and renamed file, within the 256 MiB per
epoch that were only read before.

## Test

The case `renamed-and-changed-file-detaches-writer`, and `appender_follows_a_file_that_one_epoch_changes_and_renames` with a
crash at each fault point.
