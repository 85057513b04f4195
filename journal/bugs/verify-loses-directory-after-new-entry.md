# `respare verify` lost a directory in which the run had created a file

## Found by

A tester.

## Symptom

A run created a file in an existing directory of mode 700, and removed the directory. An empty one stayed absent, and
one with files returned with mode 755.

## Cause

The new entry changed the directory's `st_ctime`, so it counted as the program's own.

## Fix

A directory is saved if its birth time precedes the store; see `verify-overwrites-file-with-new-change-time.md`.

## Cost

One more entry in the store per such directory.

## Test

Case `verify-loses-directory-after-new-entry`.
