# Stall rollback fails on removed directory

## Found by

Tester of MPI.

## Symptom

a rank keeps an input directory open. While an idle rank stalls in `MPI_Allreduce`, the user removes that directory. No
node fails.

Expected: status 0 and the result of `mpiexec`. Got: the rollback for the stall, and then status 2: "cannot restore
descriptor 3: .../inputs: No such file or directory".

Frequency on 4d09dfa5: 3 of 3; control 0 of 1.

## Cause

`kernel-state/src/descriptors/open_files.rs` `list_inputs` reports only regular files, so `late_cut/mod.rs`
`check_restore` does not know that `Directory::restore` needs the path.

## Fix

A cut reports its open directories and its working directory as referenced files, so a stall only warns once one is gone.
Restoring a missing directory as a removed one was rejected: after a lost mount, the program would see an empty directory.

## Cost

Counted: one `statx` per such directory and cut.

## Test

The case `stall-rollback-fails-on-removed-directory`.
