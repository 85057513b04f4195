# Removing all hard links of an open file ended the next restore

## Found by
Tester of the file fixes.

## Symptom
The restore failed with "INODE.orphan: No such file or directory". Release 0.3.0 was not affected.

## Cause
Since `write-after-hard-link-removal-lost.md`, a restore reads such a file through its private link. Once that was the only link, the
publisher replaced it by a rename, and its inode number no longer matched.

## Fix
A private link is always updated in place.

Left, from reading: a successor that replaces the private link with a copy, after a node has failed within that update, has the same effect.

## Cost
Not measured.

## Test
The case `removing-all-hard-links-ends-restore`.
