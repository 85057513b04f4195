# Large temporary removal before mpi init not undone

## Found by

Tester of files.

## Symptom

Before `MPI_Init`, the program removes an existing temporary file of 257 MiB. Its node is killed before the first saved
epoch.

Expected: the restarted program finds the file again and prints "warm". Got: status 0 and "cold", with no warning about
that file.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

crates/node/staging/src/temporary.rs makes no undo entry above `MAX_DISCARDED_UNDO_BYTES`, and records an uncopied file
only for an update.

## Fix

Open. The finder proposes: Keep a hard link for a removal or rename, which needs no copy. For a truncation, end the job
at the restart, as for an update.

## Test

Case `large-temporary-removal-before-mpi-init-not-undone`, which is expected to fail.
