# A rollback misses the rewrite of a name of MPI's form

## Found by

The list of known issues; reproduced by a developer.

## Symptom

A counter in `/tmp/mpich_shm_1` that a child with MPI raises is raised twice.

## Cause

See [the parent bug](append-of-mpi-child-to-mpich-name-repeated.md).

## Fix

A write-only open makes the name the program's, whoever calls it, unless it starts with `pmix`. The other roots of a session are directories, sockets, or
segments, which need read access for their mapping. No cost is known. Left: such a child's opens with `O_RDWR`, and its renames.

## Test

Case `rollback-misses-rewrite-of-mpi-name`.
