# A restore recreated a removed temporary directory

## Found by

A review of the code.

## Symptom

A wrapper creates a temporary directory, and the program removes it and then over 256 other files. After a restore, the directory exists again.

## Cause

`MpiInputs::provide` creates what the first `MPI_Init` had found, and relies on the image to remove it. The agent lists only the last 256 removed paths.

## Fix

Each cut adds the absent ones among those paths to its list. Cost: one `lstat` per such path and cut.

## Test

The case `restore-recreates-removed-mpi-init-directory`.
