# A tree with a `__pycache__` could not be copied or removed

## Found by

Tester of files.

## Symptom

`cp -r` failed with `ENOENT`, and `rm -r` of a renamed tree with `ENOTEMPTY`.

## Cause

Every path with that component was left to the kernel, even below a directory that exists only in the staging area.

## Fix

A cache is staged if its parent is not at its real path or has a whiteout, or if it has a working copy or a whiteout
itself.

## Cost

One to four more lookups for a path in a `__pycache__`; not measured.

## Test

Case `pycache-in-staged-directory`.
