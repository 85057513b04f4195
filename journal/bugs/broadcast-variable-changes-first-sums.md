# A variable that selects MPICH's broadcast changes the first sums

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

With `MPIR_CVAR_ALLREDUCE_COMPOSITION=1` and `MPIR_CVAR_BCAST_POSIX_INTRA_ALGORITHM=mpir`, the third and fourth sums differ from
`mpiexec` in their last bits. They do not depend on failures.

## Cause

`call_history.rs` counts a broadcast that the library then does not count.

## Fix

The model counts a call's broadcasts and barriers within the node separately, and omits each kind if `MPIR_CVAR_BCAST_POSIX_INTRA_ALGORITHM` or
`MPIR_CVAR_BARRIER_POSIX_INTRA_ALGORITHM` is `mpir`. With each variable, the random calls of `call_history.c` then had the bits of `mpiexec`, as 5 ranks
on one node and as 8 on two.

Left: tuning files, and the other selections. Their first sums do not depend on failures either.

## Test

Case `broadcast-variable-changes-first-sums`, and the test `first_reductions_follow_the_selected_algorithms`.
