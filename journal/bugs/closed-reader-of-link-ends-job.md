# A reader of a hard link that has already closed it ends the job

## Found by

Tester of the fixes to ranks and hard links.

## Symptom

The program holds `log` open, links it, reads and closes the link, appends to `log`, and removes the link, all within one epoch. There is no fault.

Promise: the results of a plain run. No read has missed a write, and the link no longer exists.

Expected: status 0. Got: status 2, "the program has written "log" after it had made the hard link", and no output. The same happens if the
reader opens first, and closes before the first write through a later `O_RDWR` descriptor.

Frequency: every run. The control, which removes the link before the append, passes. This is a regression of 2ace2836: the build before it
and 4d09dfa5 pass. (They also end the job if a seal falls between the append and the removal.)

## Cause

`staging/src/copied_links/open_readers.rs`: `record_open_readers` marks the reader at the open, and nothing removes that mark at its close.
`check_removed_reader` then compares the contents at the removal, which include the writes after the close.

## Fix

`open_readers.rs` is removed, since the agent sees no close and so cannot order it with the write. That reopens [the stale read](open-hard-link-reads-stale-content.md).

## Test

Case `closed-reader-of-link-ends-job`.
