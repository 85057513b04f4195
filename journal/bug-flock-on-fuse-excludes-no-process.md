# Flock on fuse excludes no process

## Found by

Design review, then a tester.

## Symptom

No fault. A job on one host runs on a FUSE file system that implements `flock` itself, and its program locks an existing
file.

Expected: another process's `flock --nonblock` fails, as under `mpiexec`. Got: both hold the exclusive lock. The file
system's trace shows no `flock` of the published file.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`update_locks` in staging/src/file_locks/table.rs learns of locks from `/proc/PID/fdinfo`, and the kernel lists none
that a FUSE server holds (inferred from the trace).

## Fix

Open. The finder proposes: If a successful call leaves no lock in `fdinfo`, take the lock from the request, or stop the
job. A restore probably loses such a lock too; that was not run.

## Test

Case `flock-on-fuse-excludes-no-process`, which is expected to fail.
