# A rollback misses the update of a name of MPI's form

## Found by

The developer of [the parent bug's fix](rollback-misses-rewrite-of-mpi-name.md), as its remainder.

## Symptom

A counter in `/tmp/mpich_shm_1` that a child with MPI raises through `O_RDWR` is raised twice.

## Cause

The child's own MPI opens its segments in the same way.

## Fix

Open; nothing was built.

## Test

Case `rollback-misses-update-of-mpi-name`, which is expected to fail.
