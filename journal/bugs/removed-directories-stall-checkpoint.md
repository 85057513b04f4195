# Each directory that the user removes delays a checkpoint by up to 2 s

## Found by

Tester of the fixes.

## Symptom

A regression of 39a5c626. A command of the job changes entries in N published directories through descriptors or its working directory
(`find -delete`, `rm -r`, `chmod -R`), and exits. Before the next checkpoint the user removes that tree, or moves it to another file system.
No process holds any of them. There is no fault.

Promise: an epoch is saved at each interval.

Expected: a checkpoint of 0.05 s, as in the build before the fix. Got: 11 s for 10 directories, and no epoch for 92 s with 60, where one
round was lost and the ranks stalled for 12 s. 1,000 directories would take over half an hour, in which the worker serves no file call. With 100,
the job did not end within 30 s of SIGINT. Each search also lists the whole file system, up to its mount point.

Frequency: every run, on a file system whose listing takes at least 0.5 s. The control, without the removal, passes.

## Cause

`staging/src/held_directories.rs` `check_held_directories` calls `follow_outside_rename` for each entry of `by_id` with `has_changes`, also for those of
exited processes. `SEARCH_TIMEOUT` applies to each `search_directory`, not to the seal. One search for all missing inodes, or one deadline per seal, would bound it.

## Fix

All searches of a seal share one timeout of 2 s. Those among the neighbors come first, and the first renamed directory ends
them. A search that fails there is repeated, with its own timeout, if a call uses that handle.

## Cost

Such a checkpoint still waits up to 2 s. A distant rename can be missed if the user has also removed changed directories.

## Test

Case `removed-directories-stall-checkpoint`.
