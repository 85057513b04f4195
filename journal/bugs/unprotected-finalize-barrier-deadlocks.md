# An unprotected respare_finalize deadlocked

## Found by

Tester of the command fixes.

## Symptom

A program hung under `mpiexec`.

## Cause

The call had become a barrier, for shared appends.

## Fix

The barrier is removed; see unprotected-shared-append-overwrites.md for what that leaves.

## Cost

None.

## Test

The case `unprotected-finalize-barrier-deadlocks`.
