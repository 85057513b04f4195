# The hang detector misjudged user operations and spinning threads

## Found by

Journal; reproduced by a tester.

## Symptom

A slow user-defined reduction was rolled back, and a deadlock beside a spinning thread was not.

## Cause

All time inside a call counted as waiting, and any second running thread as progress.

## Fix

A user operation counts as work. A running thread counts only under `MPI_THREAD_MULTIPLE`, since at a lower level it
cannot end the wait. A time limit for running threads was rejected, because it would roll back long steps. Left: only
TCP traffic shows progress within one call (hang-detection.md), and a spinning thread looks like a computing one.

## Cost

Not measured.

## Test

The case `hang-detector-misclassifies-mpi-calls`.
