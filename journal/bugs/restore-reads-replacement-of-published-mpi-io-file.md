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

A cut records the working copy of each MPI-IO file. Staging maps that path to the same file at a restore, or to a copy if the name has lost it. If the name leads
to another file, the restore stops and names it, as docs/mpi.md says of an input. Opening the copy through MPI-IO was rejected: its path can exceed the limit of Open MPI, and no later cut could name it.

## Cost

Counted: one `open` with `O_PATH` per MPI-IO file and cut.

## Test

Case `restore-reads-replacement-of-published-mpi-io-file`.
