# A failed rename of a directory onto a symbolic link breaks the rollback

## Found by

Tester of the fixes to ranks and hard links.

## Symptom

In a temporary directory, the program makes the link `latest -> old`, and renames the directory `new` onto it, which fails with `ENOTDIR`. Both
directories have a file `state`. The program removes `old/state`, and a node dies before the next epoch.

Promise: a rollback undoes the changes of temporary files, and the results equal those of a plain run.

Expected: the repeated calls give the same results. Got: status 0, but `latest` is now a real directory with a copy of `old/state`. The repeated
`symlink` gives `EEXIST`, and the program reads a file that it has removed.

Frequency: every run. The control, without the rename, passes. It is no regression: the build before these fixes and 4d09dfa5 have it.

## Cause

`staging/src/temporary.rs` `record_rename` records each entry of the source tree under the target path before the call. So it saves
`latest/state` through the link, as an existing file. The rollback removes the link, and `restore_original` creates the missing parent as a directory.

## Fix

`record_call` records nothing for the rename of a directory onto a symbolic link, which the kernel refuses. Cost, counted: one `lstat` per rename of a
temporary path. Left, by reading: the same pair with `RENAME_EXCHANGE`.

## Test

Case `failed-rename-onto-link-breaks-rollback`.
