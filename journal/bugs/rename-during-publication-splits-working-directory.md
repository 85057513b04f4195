# Rename during publication splits working directory

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

You rename the program's working directory between a checkpoint and its publication. That epoch's new files appear under the old
name, its removals are skipped, and the program does not find what it has written.

## Cause

A sealed change has a name, and not the inode of its directory.

## Fix

A seal records the inode of each held directory with changes, and of its ancestors. The publisher compares it before each step,
searches for a renamed one, and repeats the step with that path (publisher/src/renamed_directories.rs). All markers keep the old
name, so the result is that of a rename after the publication. A rank that meets the rename before the publication has ended rolls
back, since it would miss the sealed files.

Left: a directory that the program has left before the seal, except in the last epoch
(`rename-during-publication-splits-former-working-directory`). The completion of a killed job's epoch does not search, since a
copy of the launch directory would find the original's directories.

## Cost

Counted: one listing per published epoch. For each such directory, one marker per worker and epoch, and two lookups per step below
it.

## Test

Case `rename-during-publication-splits-working-directory`; all four variants fail without the fix.
