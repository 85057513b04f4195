# A take-over repeats the part of a write that a full disk has accepted

## Found by

Tester of the runtime's fixes.

## Symptom

Under Slurm, the disk of the first command's stdout fills in the middle of a write, and stays full during a take-over. The second command prints that
write from its start, so up to one batch (an epoch's text) appears twice, and the status is 0. Expected: each byte once (P2; docs/slurm.md, "The second
command prints the delayed text"). 2 of 2; the control, with a larger disk, is exact. The build before cc1c51ef omitted the text instead.
The journal of that fix mentions the repetition, but no document or case does. The existing case fails whole writes, which a real disk rarely does.

## Cause

`copy_to_stdout` (cli/src/run/printer.rs) advances `printed_bytes` only after a whole batch. `StdoutWriter::write_text` knows the accepted and synced
prefix (`parts`), but does not return it with the error, so `end-L` is the start of the batch.

## Fix

After a failed write, the launcher syncs the accepted prefix, and the successor starts behind it. After a failed sync, and on NFS, which drops accepted data, the prefix is
unknown, and the successor prints that whole write.

Cost: one `fdatasync` per description after such an error.

## Test

The case `slurm-take-over-repeats-partial-stdout-write`.
