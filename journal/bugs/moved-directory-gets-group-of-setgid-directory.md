# A moved directory gets the group of a setgid directory

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

An empty temporary directory, or any directory in an epoch with over 65,536 file events, was moved into a setgid
directory of a foreign group, and was published with that group.

## Cause

The target of a directory's rename was recorded like a `mkdir`, so only the other events of that call showed the rename.

## Fix

It is recorded as a replacement, as the target of a file's rename is.

## Cost

In an epoch whose journal has overflowed, a directory that is renamed within such a setgid directory gets the default
group, as a file does.

## Test

Case `moved-directory-gets-group-of-setgid-directory`.
