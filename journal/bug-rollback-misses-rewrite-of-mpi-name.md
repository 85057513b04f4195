# A rollback misses the rewrite of a name of MPI's form

## Found by

The list of known issues; reproduced by a developer.

## Symptom

A counter in `/tmp/mpich_shm_1` that a child with MPI raises is raised twice.

## Cause

See [the parent bug](bug-append-of-mpi-child-to-mpich-name-repeated.md).

## Fix

Open; nothing was built. The call can be that of the child's own MPI.

## Test

Case `rollback-misses-rewrite-of-mpi-name`, which is expected to fail.
