# A replaced MPI-IO input in a temporary directory went unnoticed

## Found by

The list of known issues.

## Symptom

The ranks keep a temporary input open with MPI-IO, the user replaces it, and a node dies. The job reads the new version, with status 0.

## Cause

Only the size and time of an input were compared, and each host's copy of a temporary one has its own time.

## Fix

`file/location/fingerprint.rs` hashes 64 blocks of such a file at `MPI_File_open`. A restore that finds another size or time compares them, and fails with the file's name. The old version
exists nowhere, so no right result is possible. Cost: 64 reads per open of a non-empty temporary file. Left: a difference between the blocks.

## Test

The case `replaced-temporary-mpi-io-input-goes-unnoticed`.
