# Each restore repeated what `MPI_Init` prints

## Found by

A tester of the clients.

## Symptom

Intel MPI's banner under `I_MPI_DEBUG` appeared in the middle of the job's stdout.

## Cause

The thread that restores memory ended the discarding of stdout while the main thread was still in `MPI_Init`.

## Fix

The discarding ends once both have finished and the streams of the lower half are flushed.

## Cost

One request to the agent no longer overlaps `MPI_Init`; not measured alone.

## Test

The case `mpi-startup-stdout-repeated-after-restore`.
