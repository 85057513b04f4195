# A repeated script's pattern missed its own files

## Found by

Tester of the file fixes.

## Symptom

`part.$$.*` matched nothing after a node failure.

## Cause

Listings showed only the first name of an aliased entry.

## Fix

They show the new name to all but a restored rank and its descendants.

## Cost

None known.

## Test

The case `wrapper-glob-misses-aliased-names`.
