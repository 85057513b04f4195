# Mpi init ignores default thread level

## Found by

Tester of clients.

## Symptom

A program calls MPI_Init, and gets MPI_THREAD_MULTIPLE from the library's documented variable: OMPI_MPI_THREAD_LEVEL=3,
or MPIR_CVAR_DEFAULT_THREAD_LEVEL=MPI_THREAD_MULTIPLE. Images, no fault.

Expected: MPI_Query_thread gives 3, as under mpiexec. Got: 0, with status 0. A program whose three threads call
MPI_Allreduce on their own communicators is right under mpiexec; under respare it hung with Open MPI 4 (20 s), and
aborted five times with MPICH 4 (one run each, not in the case).

Frequency: 4 of 4 with each library; control 0 of 2.

## Cause

`replace_init` (rank/mpi-wrappers/src/initialization_hooks.rs) turns MPI_Init into PMPI_Init_thread(MPI_THREAD_SINGLE),
and only MPI_Init reads those variables.

## Fix

For `MPI_Init`, the lower half calls `PMPI_Init` and `PMPI_Query_thread`. The launch record gets the provided level, so a
restore does not depend on another host's parameter files.

## Cost

None.

## Test

The case `mpi-init-ignores-default-thread-level`.
