# Rename between copied links removes name

## Found by

The random test of links.

## Symptom

The program renames one name of its hard link to the other. The first name is gone, although such a rename changes
nothing in a plain run.

## Cause

The names are copies, and only published links were recognized as one file.

## Fix

A rename between two members of a group changes nothing.

## Cost

Counted: one lookup per rename that replaces a file.

## Test

Case `random-calls-of-program-and-user`, seed 0.
