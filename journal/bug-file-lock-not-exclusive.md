# `flock` does not exclude other holders

## Found by

Tester of files.

## Symptom

An exclusive lock succeeded although an outside process, a reader or a rank of another node held one.

## Cause

The lock was on a working copy, or on one node's listing of a directory.

## Fix

Open. One attempt (a8164f3) was undone. After the process's own `flock`, the agent took the same lock on the original
and on a directory's working copy, and polled for closed descriptors. Programs then conflicted with their own locks: see
`bug-output-path-flock-conflicts-with-itself.md` and `bug-closed-directory-keeps-flock.md`.

A fix must release the second lock synchronously with the last descriptor, also when a process exits. A second
descriptor in the process does not suffice, since `flock -n 9` exits while its shell keeps the lock. The attempt did not
cover `fcntl`, `lockf` or unpublished files.

## Cost

None.

## Test

Case `file-lock-not-exclusive`, which is expected to fail.
