# A restore split the hard links of a symbolic link

## Found by

A tester.

## Symptom

After a restore, both names of a symbolic link in a temporary directory have a link count of 1.

## Cause

Each entry was created by its own `symlink`.

## Fix

The entries that had one inode are linked again. Cost: two calls per further name. Left: a name that the rank has not changed.

## Test

The case `restore-splits-hard-linked-symbolic-link`.
