# Rename between copied links removes name

## Found by

The random test of links.

## Symptom

The program renames one name of its hard link to the other. The first name is gone, although such a rename changes
nothing in a plain run.

## Cause

The names are copies, and only published links were recognized as one file.

## Fix

Open. One attempt was undone: it skipped a rename between two members of a group. A name stays a member when the user
replaces its file, even by a copy with the same length and time, so the rename was then skipped wrongly
(`rename-over-replaced-link-is-skipped`). A fix needs the inode with which each member was published.

## Test

Case `rename-between-copied-links-removes-name`, which is expected to fail.
