# A restore hung with MPICH over libfabric

## Found by

A tester.

## Symptom

With MPICH 5 and `MPIR_CVAR_CH4_NETMOD=ofi`, one node kill hung an unmodified program, in 6 of 6 runs. Release 0.3.0 is
right.

## Cause

To discard the stdout of a restore's `MPI_Init`, 0afc1334 moved `finish_reinitialization` behind it. That call waits for
all ranks, and made no MPI progress. Rank 0 had only queued its part of `MPI_Comm_dup`, so the others never arrived.

## Fix

The wait makes MPI progress, as the waits of a cut do.

## Cost

One `MPI_Iprobe` per millisecond of the wait; not measured.

## Test

Case `mpich-ofi-restore-hangs`.
