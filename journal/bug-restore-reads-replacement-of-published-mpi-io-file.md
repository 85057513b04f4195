# Restore reads replacement of published mpi io file

## Found by

Tester of the clients.

## Symptom

The program holds a file open with MPI_MODE_RDONLY that the job has written and published in an earlier epoch, such as
regridding weights or preprocessed forcing. The user replaces it with `mv`, and a node dies before the next epoch. OMPIO
and ROMIO alike. A plain descriptor is right in the same sequence.

Expected: the handle keeps the old content, or the job stops. Got: status 0 and no warning; one handle reads its first
byte from the old file and the rest from the new one ("oEW").

Frequency: 3 of 3; control 0 of 1.

## Cause

`record_input` (crates/rank/mpi-wrappers/src/file/location.rs) records no version of a file that the job has written,
and the restore reopens it by name, not through the earlier generation's copy as for descriptors
(staging/src/moved_files.rs).

## Fix

Open. The finder proposes: Record and compare the version of every read-only MPI-IO file, or reopen it through
`find_moved_file`.

## Test

Case `restore-reads-replacement-of-published-mpi-io-file`, which is expected to fail.
