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

Open. An attempt took the lock from the request, and kept it until a release or the descriptor's close. This case passed, but a
restore lost the lock, and the agent could not tell that `dup2` had ended it, so other processes waited forever
(reopened-file-keeps-flock-on-fuse.md). Ending it at each reported close failed both that case and a script's lock. A probe of
the lock could make the program's own `LOCK_NB` fail. The attempt was undone.

## Cost

None.

## Test

Case `flock-on-fuse-excludes-no-process`, which is expected to fail.
