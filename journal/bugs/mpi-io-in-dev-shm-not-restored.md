# An MPI-IO file in /dev/shm was neither saved nor undone

## Found by

Tester of images.

## Symptom

A counter was 257 for 240 after a node failure.

## Cause

The lower half hides its calls in memory directories from the agent, since they also create MPI's segments.

## Fix

The wrappers of `MPI_File_open` and `MPI_File_delete` announce such a path from the upper half.

## Cost

Images hold these files.

## Test

The case `mpi-io-in-dev-shm-not-restored`.
