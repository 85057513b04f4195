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

Open. The finder proposes: restore a missing directory with `restore_removed_directory`, or report open directories and
the working directory as referenced files.

## Test

Case `stall-rollback-fails-on-removed-directory`, which is expected to fail.
