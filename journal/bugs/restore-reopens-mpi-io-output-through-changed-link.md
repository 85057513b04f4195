# Restore reopens mpi io output through changed link

## Found by

Tester of the clients.

## Symptom

The program holds `output/history` open with MPI-IO, as PnetCDF and parallel HDF5 do. The user points the symbolic link
`output` at another directory, such as the next experiment's, which has a file of that name. A node dies at any later
time while the file is open: the changed link also refuses all cuts, so the last epoch stays the one before it. OMPIO
and ROMIO alike.

Expected: the restored handle writes its own file, or the job stops. Got: status 0. The job writes into the middle of
the other file ("other" becomes "o2her"), and its own file lacks everything since the epoch.

Frequency: 3 of 3; control 0 of 1.

## Cause

`Location` (crates/rank/mpi-wrappers/src/file/location.rs) keeps the unresolved path, the restore calls `MPI_File_open`
with it, and `record_identity` accepts what it finds. Only inputs are compared. For the same reason, a program that
itself changes such a link while the file is open has all cuts refused ("removed or renamed"), which gave status 2 in a
job without a fault.

## Fix

An open also records the path without symbolic links, which cuts and restores prefer. With `MPI_MODE_DELETE_ON_CLOSE`, the last component stays unresolved.

Left: a resolved path that has a colon, or is too long for Open MPI. The restore of an output then stops if the link has changed.

## Cost

Counted: one `realpath` per open.

## Test

Case `restore-reopens-mpi-io-output-through-changed-link`. It no longer accepts a stop.
