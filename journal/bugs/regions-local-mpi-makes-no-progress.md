# Under regions, a locally loaded MPI made no progress in a checkpoint call

## Found by

The reviewer of the fix of regions-miss-crossing-in-late-library.md.

## Symptom

The job hung at a checkpoint if another rank still needed a queued message of a waiting rank.

## Cause

librespare looked for `PMPI_Iprobe` only in its own scope, which lacks a library that a `dlopen` without `RTLD_GLOBAL` has loaded.

## Fix

The progress hook also searches the MPI library whose calls librespare counts.

Left: the comparison of `MPI_COMM_WORLD` with the job still sees only a global library.

## Cost

A second lookup per symbol while such a rank waits; unmeasured.

## Test

Case `regions-local-mpi-makes-no-progress`.
