# `MPI_Abort` with error code 0 gives status 1 under a site launcher

## Found by

Tester of recent fixes.

## Symptom

With Open MPI's `mpiexec` as `--mpi-launcher`, the status was 1; plain `mpiexec` gives 0.

## Cause

Only the launcher saw the abort, and the rank's exit with status 0 counted as a missing `MPI_Finalize`.

## Fix

That exit counts as the abort that the rank has recorded.

## Cost

None.

## Test

Case `mpi-launcher-abort-with-zero-gives-one`.
