# Rename during publication splits working directory

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

You rename the program's working directory between a checkpoint and its publication. That epoch's new files appear under
the old name.

## Cause

A sealed change has a name, and not the inode of its directory.

## Fix

Open, and not attempted. The publisher would have to translate the names of a whole epoch, also when it repeats one.

## Cost

None.

## Test

Case `rename-during-publication-splits-working-directory`, which is expected to fail.
