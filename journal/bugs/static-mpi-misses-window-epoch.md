# With a static MPI, a window's epoch can cross a checkpoint

## Found by

Journal; reproduced by a developer.

## Symptom

With regions and `libmpich.a`, an epoch of `MPI_Win_start` and `MPI_Win_post` crosses a checkpoint call, and the job saves that checkpoint. With the shared
library it ends with an error.

## Cause

The executable lacks the functions that translate a group, so the ledger does not know the peers; see [the parent bug](regions-miss-crossing-with-static-mpi.md).

## Fix

With such an MPICH, hooks on `MPI_Group_incl` and `MPI_Comm_group` record the size of each group. The ledger counts that many messages for an epoch, all
between rank 0 and itself, so the totals of accesses and exposures must be equal at a cut. The error therefore names rank 0 twice. Refusing each open exposure
epoch would stop programs that post before their checkpoint call.

Cost: two more hooks, in such executables only. Static programs of one job that share a window must all have these hooks, or none; otherwise the totals differ.

Left: [other groups](static-mpi-misses-epoch-of-excluded-group.md).

## Test

Case `static-mpi-misses-window-epoch`, also with complete epochs of unequal groups, which must pass.
