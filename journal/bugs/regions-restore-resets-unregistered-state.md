# A restore of regions resets state that is not registered

## Found by

The list of known issues; reproduced by a developer.

## Symptom

Steps that call `rand` get its first numbers again after a restore, with status 0.

## Cause

The snapshot holds only the registered regions.

## Fix

No fix is possible within regions: a buffer that each step overwrites and one that carries state both change between checkpoints.
Images save such state, and `respare verify` finds it.

## Test

Case `regions-restore-resets-unregistered-state`, which is expected to fail.
