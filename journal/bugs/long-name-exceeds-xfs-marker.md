# Long names exceeded the limits of markers

## Found by
Tester of clients and connectors.

## Symptom
A path of over 1,023 bytes failed the job on XFS.

## Cause
Markers are symbolic links. A kept file's name also got a suffix beyond `NAME_MAX`.

## Fix
A value that is too long goes to a file of the staging directory. A kept file's name is shortened.

## Cost
None.

## Test
The case `long-name-exceeds-xfs-marker`, and `value_can_be_longer_than_a_link`.
