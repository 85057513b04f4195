# `flock` did not exclude other holders

## Found by

Tester of files.

## Symptom

An exclusive lock succeeded although an outside process, a reader or a rank of another node held one.

## Cause

The lock was on a working copy, or on one node's listing of a directory.

## Fix

After the process's own lock, the agent takes the same lock on the original, and on a directory's working copy
(`file_locks.rs`). A second descriptor in the process would not do, since `flock -n 9` exits while its shell keeps the
lock. A lock of another agent of the job is no conflict, so a late release or a paused node fails no rank. Open: Locks
by fcntl or lockf on a file that the job writes, and flock on a file that is not published yet or whose holder's node
has failed, exclude only the job's own users of its working copy.

## Cost

One request to the agent for each flock on a staged file, and the original stays locked for up to 0.5 s after its holder
exits; not measured.

## Test

Case `file-lock-not-exclusive`.
