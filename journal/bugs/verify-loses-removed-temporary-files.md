# `verify` did not restore some removed temporary files

## Found by

Tester of the parent fix.

## Symptom

The files of a read-only directory, and the second name of a hard-linked file, stayed removed.

## Cause

A directory got its mode before its entries. The first `unlink` changed the time by which the second name counted as new.

## Fix

The parent is writable while an entry is restored. A saved file with several names is also recorded by its inode.

## Cost

The names come back as separate files.

## Test

Case `verify-loses-removed-temporary-files`.
