# A cut in an MPI call ended the validity of an output path

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

A log was cut in mid-line with status 0, or the path gave ENOENT.

## Cause

Cuts in MPI calls start 10 s after `MPI_Init`, and every seal removed all segments.

## Fix

No such cut is taken while a segment is open. A closed one that is used again stands for its name, and an
unused one is given out again, also after a restore. Postponing all cuts after any request was rejected: it
leaves a program without checkpoint calls unprotected. Left: reopening a folded APPEND path without
`O_APPEND` ends the job with status 2, and renaming a folded path fails.

## Cost

No epoch while such a file is open before the first checkpoint call.

## Test

The case `output-path-invalidated-by-mpi-cut`. `output-path-used-by-name` reopens paths across a restore.
