# Rename between copied links removes name

## Found by

The random test of links.

## Symptom

The program renames one name of its hard link to the other. The first name is gone, although such a rename changes
nothing in a plain run.

## Cause

The names are copies, and only published links were recognized as one file.

## Fix

The rename is skipped if both names are members of one group, and neither is published with that identity, since no other process can have replaced such a name.
An earlier attempt without the second condition was undone (`rename-over-replaced-link-is-skipped`). Cost: one lookup per staged rename.
Left: [published names](rename-between-published-links-removes-name.md).

## Test

Case `rename-between-copied-links-removes-name`.
