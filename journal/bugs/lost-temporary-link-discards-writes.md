# Writes to an output are lost when its temporary hard link loses its path

## Found by

Tester of the fixes.

## Symptom

A regression of 077a6130. The program links `$TMPDIR/work/data` to `result` in the launch directory, and appends to `result`. Before the
next checkpoint it renames `$TMPDIR/work` within the temporary directory, or another process removes `$TMPDIR/work/data`. There is no fault.

Promise: the published files are those of `mpiexec`.

Expected: `header`, `record`. Got: `header`, with status 0 and no warning. The program's own read of `result` lacks the bytes too. If it holds `result`
open, all later writes through that descriptor are lost as well.

Frequency: every run, in both variants. The control passes. The build before the fix publishes the right file in both (and stops the job
if a checkpoint precedes the removal).

## Cause

`staging/src/copied_links/holders.rs` `follow_copied_link` redirects the open of `result` to the unstaged holder, which then has the only copy of
the write. The group knows that holder only by its path. `check_copied_link_call` updates the mirrors before a rename of the member itself, but not of an ancestor
between unstaged names, and it cannot see another process's removal. `find_group_holder` then returns `None`, and `update_changed_mirrors` skips the group.
The agent could hold the holder by a descriptor or a link of its own; at the least, a holder that has vanished since the last update must fail the seal.

## Fix

No call is redirected to the holder any more; the other names get their copy before the call instead. Cost: the stops that docs/output.md lists.

## Test

Case `lost-temporary-link-discards-writes`.
