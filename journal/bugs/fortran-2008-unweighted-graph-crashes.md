# With MPICH 4, `MPI_UNWEIGHTED` of `mpi_f08` was a null pointer

## Found by

A tester of the clients.

## Symptom

SIGSEGV without any fault.

## Cause

The binding reads a variable that `MPI_Init` sets. Under images, that of the program's own copy of the library never runs.

## Fix

respare sets that variable and the one for `MPI_WEIGHTS_EMPTY`.

## Cost

Two symbol lookups at `MPI_Init`; not measured.

## Test

The case `fortran-2008-unweighted-graph-crashes`.
