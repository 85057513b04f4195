# A change of a temporary file before MPI_Init was applied twice

## Found by

Tester of open leads.

## Symptom

A counter was 6 for 5 after a failure before the first epoch.

## Cause

Undo entries began at `MPI_Init`.

## Fix

A launch for images writes undo entries from its start, and drops them if the rank chooses regions.

## Cost

An existing temporary file that a script changes or removes is copied first. Not measured.

## Test

The case `scratch-change-before-mpi-init-repeated`.
