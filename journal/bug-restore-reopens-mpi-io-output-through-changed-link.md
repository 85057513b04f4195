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

Open. The finder proposes: Resolve symbolic links at the open, and reopen that path. Compare the job's stable identity
of the file at a restore.

## Test

Case `restore-reopens-mpi-io-output-through-changed-link`, which is expected to fail.
