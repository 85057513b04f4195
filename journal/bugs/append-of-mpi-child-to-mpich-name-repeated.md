# A child's append to `mpich_shm_1` was repeated

## Found by

The list of known issues.

## Symptom

A child that maps an MPI library appends to a temporary file with a name of MPI's form. A restore repeats that append.

## Cause

Such a name counted as MPI's unless the caller certainly had no MPI, and always with regions.

## Fix

An open with `O_APPEND` makes the name the program's, whoever calls it. No cost is known. Left: other writes of such a child, or with regions.

## Test

The case `append-of-mpi-child-to-mpich-name-repeated`.
