# `verify` failed if a run replaced a link with a directory

## Found by

A tester.

## Symptom

A run replaced the user's link or file in a temporary directory with a directory that had entries. `verify` ended with status 2 and
`Directory not empty`, and the directory stayed. 0ff85c6 restored nothing, and passed.

## Cause

The restore removed the directory with `rmdir`.

## Fix

The directory moves into the store, as any replaced version does. If it cannot, it gets the name `respare-replaced-ID` in its parent,
and the store has a link to that. Paths that the run has changed below it are not restored through the restored link.

## Cost

None.

## Test

Case `verify-keeps-directory-in-place-of-link`.
