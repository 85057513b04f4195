# A variable that selects MPICH's algorithm changes the first sums

## Found by

Journal; reproduced by a developer.

## Symptom

With images, 5 ranks of MPICH 5 on one node and `MPIR_CVAR_ALLREDUCE_COMPOSITION=1`, the third and fourth sums differ from `mpiexec` in their last bits.
`MPIR_CVAR_ALLREDUCE_POSIX_INTRA_ALGORITHM=release_gather` and `MPIR_CVAR_ALLREDUCE_DEVICE_COLLECTIVE=0` gave equal bits.

## Cause

`call_history.rs` follows only the default selection; see [reduction-order.md](../reduction-order.md).

## Fix

With that value, an `MPI_Allreduce` on one node is counted as on several: as a reduction and a broadcast. The values 2 to 4,
`MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM=smp` and `MPIR_CVAR_DEVICE_COLLECTIVES=none` gave the bits of `mpiexec` for the case's
program. It costs nothing.

Left: [other selections](broadcast-variable-changes-first-sums.md).

## Test

Case `algorithm-variable-changes-first-sums`.
