# A variable that selects MPICH's broadcast changes the first sums

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

With `MPIR_CVAR_ALLREDUCE_COMPOSITION=1` and `MPIR_CVAR_BCAST_POSIX_INTRA_ALGORITHM=mpir`, the third and fourth sums differ from
`mpiexec` in their last bits. They do not depend on failures.

## Cause

`call_history.rs` counts a broadcast that the library then does not count.

## Fix

Open. [A model of one variable](algorithm-variable-changes-first-sums.md) was built, and does not extend to their combinations
or to tuning files.

## Test

Case `broadcast-variable-changes-first-sums`, which is expected to fail.
