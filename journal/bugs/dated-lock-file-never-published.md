# A file with a name like MPI-IO's was not published

## Found by

Tester of MPI.

## Symptom

`cycle-2027-01-08.lock` was missing after the job, and for the program after a restore.

## Cause

The files with MPI-IO's shared pointers are left out of epochs, and were recognized by their names alone.

## Fix

The creating call decides, and leaves a marker. It must be an `open` with `O_RDWR | O_CREAT`, without truncation; the
data file that the name contains must exist; and Open MPI's name must end in the caller's process id. Every other file
is published.

## Cost

None.

## Test

Case `dated-lock-file-never-published`.
