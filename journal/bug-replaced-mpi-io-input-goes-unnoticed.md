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

Open. The finder proposes: save the `FileVersion` of each MPI-IO file that the job has not written, compare it in
`reopen_file`, and report it as a `ReferencedFile`. In one run each, an edit in place also gave a wrong sum with status
0, and a removal during a stall ended a job without failures.

## Test

Case `replaced-mpi-io-input-goes-unnoticed`, which is expected to fail.
