# `respare verify` lost the second name of a symbolic link

## Found by

A tester.

## Symptom

`cp -al` had given a symbolic link two names. A run removed both, and only the first returned.

## Cause

The first removal changed the inode's `st_ctime`, and only regular files shared their original between names.

## Fix

Symbolic links share it too.

## Cost

One more link in the store per such inode.

## Test

The case `verify-loses-hard-linked-symbolic-link`.
