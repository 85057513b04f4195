# Long names exceeded the limits of markers

## Found by
Review of the code.

## Symptom
Found by reading: a name of over 1,023 bytes fails on XFS.

## Cause
Markers are symbolic links, and a kept file's name got a suffix.

## Fix
A value that is too long goes to a file of the staging directory. A kept file's name is shortened.

## Cost
None.

## Test
`value_can_be_longer_than_a_link`.
