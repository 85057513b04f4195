# After a restore, a descriptor of a temporary file misses all later edits

## Found by

Tester of the fixes.

## Symptom

A regression of 3804166d. A rank holds a steering file in a temporary directory open for reading, and reads it again from its start.
The user rewrites it in place (`echo new > FILE`), a node dies before the next epoch, and after the recovery the user writes `stop`.

Promise: the results are those of a run without the failure.

Expected: the rank reads `stop`. Got: it reads `old` for the rest of the job, with status 0 and no warning. The name has `stop`.

Frequency: every run. The control, without the kill, passes. The build before the fix passes too: it undid the first edit, which
3804166d has fixed, but the descriptor stayed attached. docs/kernel-state.md mentions the copy without a name.

## Cause

`kernel-state/src/descriptors/scratch/foreign.rs` `open_named` gives the holders an unlinked copy whenever the file does not start with the saved
bytes. That is right if another inode has replaced the name. After a rewrite of the same inode, a plain run's descriptor sees the new bytes, so
it should be opened by name. The image has the inode number.

## Fix

The image records the inode number and birth time of such a file, or its host without one. A restore opens that inode by name, whatever its content.
Cost: one `statx` per such file and cut.

## Test

Case `restored-descriptor-misses-temporary-edits`.
