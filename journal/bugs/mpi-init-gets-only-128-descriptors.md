# Mpi init gets only 128 descriptors

## Found by

Tester of scale.

## Symptom

A hard `ulimit -n` of 1024, and 48 MPICH ranks over UCX's TCP transport (32 ranks also failed, in 1 of 1). The program
only calls `MPI_Allreduce`.

Expected: it runs, as under `mpiexec` with the same limit (`RUN_MPIEXEC=1`), or respare refuses the limit by name. Got:
`MPI_Init` gets `EMFILE` with 128 descriptors of its own, and the job ends with status 15, "called MPI_Abort".

Frequency on 4d09dfa5: 4 of 4; control (hard limit 4096) 0 of 2.

## Cause

`run_in_reserved_range` (rank/kernel-state/src/ownership.rs) fills numbers 0 to 895 with placeholders, so MPI has `limit
- 896` descriptors. `start` accepts a hard limit of 1024.

## Fix

The soft limit is 896 higher during `MPI_Init`, and at the hard limit the reserved range grows downwards. See
[resource-limits-design.md](../resource-limits-design.md).

## Cost

Four system calls per start. If the range has grown, the program cannot hold those numbers at a cut.

## Test

The case `mpi-init-gets-only-128-descriptors`. `restore-needs-descriptors-below-reserved-range` adds a kill.
