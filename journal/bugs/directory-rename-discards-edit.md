# Renaming a directory discarded the user's edit

## Found by

Tester of files.

## Symptom

The user edited a published file, and the program renamed its directory. The old content got the new name, with status
0.

## Cause

Only the two paths of the call were refreshed. Each child's stale working copy was moved, and the edited revision was
recorded as discarded.

## Fix

`directory_renames.rs` refreshes every child before the first change.

## Cost

One more lookup for each file of a renamed directory; not measured.

## Test

Case `directory-rename-discards-edit`.
