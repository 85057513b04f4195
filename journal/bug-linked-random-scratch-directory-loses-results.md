# Results behind a link to a mktemp directory are lost

## Found by

Tester of the file fixes.

## Symptom

After a node failure the script copies an empty directory, with status 0.

## Cause

From reading: writes through the staged link are staged under the first directory's name, and nothing pairs
that with the new one.

## Fix

None was attempted, for lack of time. The link's new target should become an alias of the first.

## Cost

None.

## Test

The case `linked-random-scratch-directory-loses-results`.
