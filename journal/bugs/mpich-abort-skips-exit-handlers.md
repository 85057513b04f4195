# `MPI_Abort` skips the exit handlers

## Found by

Tester of MPI.

## Symptom

With MPICH, buffered output was lost after `MPI_Abort` on a communicator other than the world.

## Cause

MPICH calls the `exit` of the lower half's libc.

## Fix

`MPI_Abort` registers a handler there, which calls the application's `exit`. It is not registered earlier: MPICH also
calls `exit` when a peer dies, and that must cause a rollback instead of counting as the program's own exit. So ranks
that another rank's abort ends lose their buffers, as they do when `mpiexec` kills them first.

## Cost

None.

## Test

Case `mpich-abort-skips-exit-handlers`.
