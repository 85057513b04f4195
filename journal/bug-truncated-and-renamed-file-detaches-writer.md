# An outside writer loses a file that one epoch truncates and renames

## Found by

The developer of [the fix for changed files](bug-renamed-and-changed-file-detaches-writer.md).

## Symptom

The process's later lines are lost, with status 0.

## Cause

The journal records a truncating open as a new entry, which is published with a new inode.

## Fix

Open, and not attempted. It needs a truncation in place that a successor can repeat before the rename.

## Cost

None.

## Test

The case `truncated-and-renamed-file-detaches-writer`, which is expected to fail.
