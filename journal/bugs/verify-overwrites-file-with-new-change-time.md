# `respare verify` lost a file whose mode or link count had changed

## Found by

A tester.

## Symptom

A user ran `chmod` or `cp -al` on an earlier result while `verify` was running. The run then overwrote it, and no copy
remained.

## Cause

`copy_original` took every path whose `st_ctime` was newer than the store for the program's own, or for one in use.

## Fix

A file is also saved if its birth time and its modification time precede the store. Each saved inode gets a marker, so
that a name to which the run has moved it does not count as the user's.

## Cost

One empty file in the store per saved inode.

## Test

Case `verify-overwrites-file-with-new-change-time`.

## Open

A file that another process writes between the start of `verify` and a run's first change is still not saved, since a
restore could undo that process's later writes. Without birth times, as on NFS 3, `st_ctime` still decides.
