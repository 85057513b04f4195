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

Above the limit for copies, the undo log keeps a removed file by a hard link, if no process can write it and it takes at most an
eighth of the free space. A rollback renames it back.

A larger file remains. A truncation and a rename [get a copy](large-temporary-truncation-not-undone.md). A sparse placeholder was rejected: the
agent does not see a read of a temporary file, so a program that reads the file before it removes it would get zeros. A stop would
end the many scripts that only clear an earlier job's files.

## Cost

The file keeps its space until the job ends.

## Test

Case `large-temporary-removal-before-mpi-init-not-undone`.
