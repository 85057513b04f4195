# A slow sync in a cut counted as a hang

## Found by

Tester of MPI.

## Symptom

An `fsync` of 35 s in the cut's `MPI_File_sync` ended the job.

## Cause

A cut inside a wait left the waiting flag set.

## Fix

The sync, and the reopening of files in a restore, count as work in `WaitState`.

## Cost

A lost connection inside those two calls is not detected.

## Test

The case `slow-file-sync-in-cut-taken-for-hang`.
