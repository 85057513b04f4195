# Read only mpi io file fails restore

## Found by

Tester of clients.

## Symptom

An unprivileged program keeps writing an open MPI-IO file that has no write permission, after a chmod or because of its
umask, and one worker is killed. The same with a POSIX descriptor is restored.

Expected: status 0 and the file of mpiexec. Got: every cut is saved, every restore fails with "error ... from the
runtime's own call of MPI_File_open", and the status is 1.

Frequency: 3 of 3 with MPICH 4, and 1 of 1 with Open MPI 4 and umask 0222; control 0 of 1.

## Cause

`reopen_file` (rank/mpi-wrappers/src/file/restore.rs) opens the file by name with its first mode, and the working copy
has the program's permissions.

## Fix

A rank that lacks access adds the owner's permissions for the collective `MPI_File_open`, and removes them once all ranks have opened the file.

## Cost

Counted: one `access` and one reduction per open file and restore.

## Test

The case `read-only-mpi-io-file-fails-restore`.
