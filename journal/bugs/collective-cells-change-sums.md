# With Cray MPICH's collective cells, a restore changes the sums

## Found by

A review of the MPI libraries of twelve centres, seven of which use Cray MPICH. No Cray library was available.

## Symptom

Cray MPICH has 8 shared-memory cells of 256 bytes per node (`MPICH_SHARED_MEM_COLL_NCELLS` and `_CELLSZ` in its `MPICH_ENV_DISPLAY`), and
gives them to the first communicators that use them. With a mock whose cells sum in another order, a kill changed the digest, with status 0,
in 6 of 6 runs.

## Cause

A restore recreates the communicators in the order of their ids, so others get the cells. The probe at `MPI_Init` held one communicator
at a time, which always got a cell, and its 64 doubles did not fit one.

## Fix

`MPICH_SHARED_MEM_COLL_OPT=0` joins [the pinned variables](../reduction-order.md). The probe also holds 24 communicators at once, and refuses
the job if one sum of 24 doubles differs between them. It does so in groups of 256 ranks, so its cost does not grow with the job.

Repeating the order of first use was rejected: which calls claim a cell, and when one is freed, is not documented.

## Cost

On Cray MPICH, short collectives lose that optimization, which is not measured, and a plain run needs the variable to give the same bits.
The probe adds 50 short collectives to the first `MPI_Init`, and none to a restore. It misses a pool of 24 or more, and does not run with regions.

## Test

Case `collective-cells-change-sums`.
