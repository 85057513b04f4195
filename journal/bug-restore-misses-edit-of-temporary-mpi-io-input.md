# A restore misses a small change of a temporary MPI-IO input

## Found by

The list of known issues; reproduced by a developer.

## Symptom

After a restore the program reads the new version of a replaced input, with status 0.

## Cause

[The fingerprint](bug-replaced-temporary-mpi-io-input-goes-unnoticed.md) has only 64 blocks.

## Fix

Open; nothing was built. A whole hash would make every rank read all of a large input at each `MPI_File_open`, and the time cannot decide, since each host's copy has its own.

## Test

Case `restore-misses-edit-of-temporary-mpi-io-input`, which is expected to fail.
