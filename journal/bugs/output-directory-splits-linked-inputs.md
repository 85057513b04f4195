# With `--output-directory`, hard links between inputs are split

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program appends to an input, and its other link keeps the old length, with status 0.

## Cause

The written name gets its own copy for the output directory, while the other name still leads to the unchanged input.

## Fix

A marker per inode lists the names that the program has opened for a change. Another link of that input reads the copy that has changed.
Each name is published with its own content, so a write through a second link ends the job before it takes effect.

## Test

The case `output-directory-splits-linked-inputs`.
