# Locked counter of two writers ends job

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program and then another process change one file under a lock, within one epoch.

## Cause

The release of a lock publishes nothing, so the other process changes the old content.

## Fix

Open. A rollback would give a serial order, but would overwrite an edit that was made without the lock, and the agent
does not learn of a lock on a read-only descriptor.

## Cost

None.

## Test

Case `locked-counter-of-two-writers-ends-job`, which is expected to fail.
