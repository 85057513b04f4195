# Flock on FUSE excludes no process

## Found by

Design review, then a tester.

## Symptom

No fault. A job on one host runs on a FUSE file system that implements `flock` itself, and its program locks an existing file.
Another process's `flock --nonblock` succeeds too, so both hold the exclusive lock.

## Cause

`update_locks` in staging/src/file_locks/table.rs learns of locks from `/proc/PID/fdinfo`, and the kernel lists none that a FUSE
server holds.

## Fix

The request says what it has done to the descriptor's `flock`. If the kernel lists none and the file is on FUSE, the agent records
it for all descriptors of that description (file_locks/unlisted.rs), until a release or their close.

Left: a restore loses such a lock (`restore-loses-flock-on-fuse`). By reading, the record locks of such a server are missed too,
and so is a duplicate that is made after the call once the others are closed.

## Cost

Counted: one more read of `fdinfo` per `flock`. The message from a process to its own agent has two more fields.

## Test

Case `flock-on-fuse-excludes-no-process`, which also checks both kinds of release.
