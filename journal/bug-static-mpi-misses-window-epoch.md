# With a static MPI, a window's epoch can cross a checkpoint

## Found by

Journal; reproduced by a developer.

## Symptom

With regions and `libmpich.a`, an epoch of `MPI_Win_start` and `MPI_Win_post` crosses a checkpoint call, and the job saves that checkpoint. With the shared
library it ends with an error.

## Cause

The executable lacks the functions that translate a group, so the ledger does not know the peers; see [the parent bug](bug-regions-miss-crossing-with-static-mpi.md).

## Fix

Open. Refusing each open exposure epoch would also stop programs that post in their initialization.

## Test

Case `static-mpi-misses-window-epoch`.
