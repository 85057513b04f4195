# The job's rename of a working directory that the user has renamed ends the job

## Found by

Tester of the fixes.

## Symptom

A regression, by the code of 39a5c626. Rank 0 works in `first`, which existed before the job. The user renames it to `second`, and rank 1 then renames
`second` to `third`. There is no fault.

Promise: the job continues as under `mpiexec`.

Expected: status 0 and `third/result`. Got: every cut is refused, and the job ends with status 2, `no image can be saved: rank 0 has removed its working directory`.

Frequency: every run. The control, without the user's rename, passes. The build before the fix passes.

## Cause

By reading: `staging/src/held_directories.rs` `apply_rename` compares the job's rename with the outdated name `first`, and skips the handle. The next
`follow_outside_rename` finds the published inode at `second`, and `find_moved_base` prefers that name to the right one of `directory_handles`.

The reverse is wrong too, before and after the fix: the job creates and enters `a`, the user renames it to `b`, and the job
creates `a` again and renames that to `c`. The rank then writes into `c` instead of `b`. Both need the handles to follow outside renames before the job's rename applies.

## Fix

A worker reads all new entries of the rename log at once. Each open handle first takes the name that its published inode has, and
the job's renames, which are not published yet, then apply to that name (`rename_held_directories`).

Left, by reading: if the job has reused the old name, the search covers only renames within one parent.

## Cost

One `lstat` per held directory after a rename of a directory, and one search of up to 2 s if such a directory is gone. Not measured.

## Test

Case `second-rename-of-working-directory-ends-job`.
