# A restore misses a small change of a large temporary MPI-IO input

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

After a restore the program reads the new version of a replaced input of 20 MiB, with status 0.

## Cause

[Above 16 MiB](restore-misses-edit-of-temporary-mpi-io-input.md) the fingerprint has only 64 blocks.

## Fix

Open. A whole hash would make every rank read all of a large input at each `MPI_File_open`, and the time cannot decide, since each
host's copy has its own.

## Test

Case `restore-misses-edit-of-large-temporary-mpi-io-input`, which is expected to fail.
