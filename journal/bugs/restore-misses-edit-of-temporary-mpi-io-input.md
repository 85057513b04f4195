# A restore misses a small change of a temporary MPI-IO input

## Found by

The list of known issues; reproduced by a developer.

## Symptom

After a restore the program reads the new version of a replaced input, with status 0.

## Cause

[The fingerprint](replaced-temporary-mpi-io-input-goes-unnoticed.md) has only 64 blocks.

## Fix

A file of up to 16 MiB is hashed whole. Cost: each rank reads such a file at `MPI_File_open`, up to
[64 MiB in all](mpi-io-open-rereads-temporary-input.md).

Left: [larger files](restore-misses-edit-of-large-temporary-mpi-io-input.md).

## Test

Case `restore-misses-edit-of-temporary-mpi-io-input`.
