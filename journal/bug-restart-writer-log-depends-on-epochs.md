# A restart writer's log depends on the epochs

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

A writer that appends to a log by name leaves one line per epoch.

## Cause

Only the writer's stdout, stderr and pointers are discarded.

## Fix

Open; nothing was built. Undoing all its changes would also lose what steps have buffered and the writer flushes.

## Test

Case `restart-writer-log-depends-on-epochs`, which is expected to fail.
