# Replaced mpi io input goes unnoticed

## Found by

Tester of MPI.

## Symptom

the ranks keep an input open with `MPI_File_open`, as parallel HDF5 and PnetCDF do. The user delivers a new version by
`rename`. Then a node dies, or the job rolls back for a stall.

Expected: the result of the version that is open, as under `mpiexec`; after a failure, a restore that fails and names
the input; for a stall, only a warning. Got: status 0, no message, and a sum of old and new records (618282 instead of
900).

Frequency on 4d09dfa5: 12 of 12 (both variants, with all five MPIs); control 0 of 2.

## Cause

`mpi-wrappers/src/file/restore.rs` `reopen_file` opens the saved name, and `Location::record_identity` then adopts
whichever inode it finds. No size or time is saved. The descriptor is the lower half's, so it is also missing from
`FilesReferenced`, and `late_cut/mod.rs` `check_restore` allows the rollback. Cuts are refused after the replacement
(M21), so every later failure until the close has this result.

## Fix

At a cut, each file that is open with `MPI_MODE_RDONLY` is classified like a descriptor of the program. An input is reported to the
agent, so that a stall causes no rollback once it has changed, and its size and modification time are saved. A restore compares
them before `MPI_File_open`, to name a removed file, and after it, when NFS has asked the server. Keeping a descriptor in the upper half was
rejected: the image would hold an input in `/tmp`, and closing it would release POSIX locks.

Left: an input in a temporary directory is not compared, since each host has its own copy.

## Cost

Counted: one `open`, three `stat` calls and one message per such file and cut.

## Test

The case `replaced-mpi-io-input-goes-unnoticed`.
