# Large temporary truncation not undone

## Found by

The fix of [bug-large-temporary-removal-before-mpi-init-not-undone.md](bug-large-temporary-removal-before-mpi-init-not-undone.md), whose remainder it is.

## Symptom

Before `MPI_Init`, the program truncates an existing temporary file of 257 MiB. Its node is killed before the first saved epoch.

## Cause

See that entry.

## Fix

Open. That entry has the rejected options.

## Test

Case `large-temporary-truncation-not-undone`, which is expected to fail.
