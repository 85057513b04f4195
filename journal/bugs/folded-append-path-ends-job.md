# Opening a folded append path without `O_APPEND` ends the job

## Found by

Journal; reproduced by a developer.

## Symptom

Before its first checkpoint call, a program closes a `RESPARE_OUTPUT_APPEND` path, makes MPI calls for over 10 s, and opens the path with `r+`.
The job ends with status 2 and names the cause.

## Cause

A cut in an MPI call has added the segment to its file; see [the parent bug](output-path-invalidated-by-mpi-cut.md).

## Fix

Open. The segment would have to stay, with its range in the file, across epochs and restores.

## Test

Case `folded-append-path-ends-job`.
