# Each MPI_File_open reads all of an unchanged temporary input

## Found by

Tester of the fixes to ranks and hard links.

## Symptom

Each step opens an input of up to 16 MiB in a temporary directory with `MPI_File_open`, reads one record and closes it. There is no fault.

Expected: about the speed of a plain run. Got: every rank reads and hashes the whole file at each open. 1,000 steps of 2 ranks took 17.6 s
instead of 2.3 s. The journal of the fix names this cost as not measured.

Frequency: every run. The control, with 17 MiB, passes. This is a regression of a080f9b1: the build before it and 4d09dfa5 pass.

## Cause

`mpi-wrappers/src/file/location/fingerprint.rs` `Fingerprint::read` computes the hash at every open. It could reuse the hash of an earlier open
whose path and `read_version` are equal, as `matches` does.

## Fix

A rank hashes at most 64 MiB of whole files, and samples later inputs as it did before that commit. A cache by path and version was
not built: a rewrite within one tick of the file system's clock would keep the old hash.

Cost: once that budget is spent, a restore can again miss a small edit of an input that is open.

## Test

Case `mpi-io-open-rereads-temporary-input`.
