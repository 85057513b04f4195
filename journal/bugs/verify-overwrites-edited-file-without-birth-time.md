# `verify` overwrote an edited file on a file system without birth times

## Found by

The list of known issues.

## Symptom

The user saves a file while `verify` runs, and a run then overwrites it. No copy remains.

## Cause

Without a birth time, a later modification time counted as the run's own creation.

## Fix

Only the markers of the runs' creations and renames count, also those of an ancestor. Cost: one lookup per ancestor of a changed path there.

## Test

The case `verify-overwrites-edited-file-without-birth-time`.
