# Open MPI 4 aborts at a restore if an MPI-IO file has a long absolute path

## Found by
Tester of the core.

## Symptom
Every restore ends with "buffer overflow detected" if the path has over about 260 bytes, although the program has used a short relative name.

## Cause
`mpi-wrappers/src/file/location.rs` prefers the absolute path for `MPI_File_open`. Open MPI's `sharedfp/lockedfile` formats it into
a buffer of 256 bytes (its issue 13565, which also affects 5.0).

## Fix
With Open MPI, a restore opens a name of over 235 bytes as the program did: by the relative name, from the working directory of that
time. It then returns to the current one.

## Cost
Two `chdir` calls per such file and restore. Not measured.

## Test
The cases `long-directory-aborts-mpi-io-restore` and `long-mpi-io-path-after-chdir`.
