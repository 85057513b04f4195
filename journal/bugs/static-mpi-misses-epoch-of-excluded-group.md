# With a static MPI, an epoch on a group of `MPI_Group_excl` can cross a checkpoint

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

With regions and `libmpich.a`, an epoch of `MPI_Win_start` crosses a checkpoint call, and the job saves that checkpoint.

## Cause

[The sizes of groups](static-mpi-misses-window-epoch.md) are recorded only for two functions. An executable with any other counts no epoch, since one unknown size would stop a correct program.
Totals also let an early epoch cancel a late one.

## Fix

Open. Unions and intersections need the members, and MPICH's tables of groups are hidden symbols. Hooks for exclusions and ranges were not built.

## Test

Case `static-mpi-misses-epoch-of-excluded-group`, which is expected to fail.
