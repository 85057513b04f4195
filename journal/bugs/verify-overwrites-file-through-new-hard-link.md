# `verify` overwrote a file through a link that the run had made

## Found by

A tester.

## Symptom

A run executed `ln -f best latest` in a temporary directory. After `verify`, the user's `best` had the old content of `latest`.
0ff85c6 restored nothing, so `best` was intact.

## Cause

The restore wrote the original into whatever inode the name had. It also followed a symbolic link that the run had put in place of
a directory, if a new entry had made that directory too new to be saved.

## Fix

The store has the identity of each saved inode. A file with another identity and several links loses the name instead of its content.
A link in place of an ancestor moves to the store first.

Left: a name that the run has replaced gets a new inode, so it is no longer linked to the other names of its original.

## Cost

One small file per saved path, and one `lstat` per ancestor at its restore. Not measured.

## Test

Case `verify-overwrites-file-through-new-hard-link`.
