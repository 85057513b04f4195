# `rollback-undoes-concurrent-cache-append`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of rollback-undoes-other-process-cache-entry.
- Class: wrong result. Priority: P1. Promise: B11.
- Trigger: A rollback must not undo what another process has appended to a file in ~/.cache to which the job appends in
- every step. CONTROL=1 kills no node.
- Expected the other process's entry to remain; it is lost, with status 0.
- Cause: see journal/bugs/rollback-undoes-other-process-cache-entry.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

Before each write through `O_APPEND` to such a file, the preloaded library copies the bytes to a log of its rank and epoch. A record
precedes its write, so a kill between the two only leaves a record without a match. If the job has made no other change since the resumed
cut, and bytes remain that no record explains, the undo keeps the file without the job's appends, and the image leaves it alone. The lost
generation's later appends are skipped. Every other file is restored as before.

A write that escaped the log would count as another process's, and be repeated. So `syscall`, `dprintf`, `pwritev2`, asynchronous
writes, truncations and mappings invalidate the log, and so does a process that opens the file and records no write.
unlogged-own-appends-repeated.md replaces the rule for `syscall`.

Rejected: a report at `close`, which misses duplicated and inherited descriptors; a report after the write, which a kill can prevent; and a
report to the agent, which a rank can outlive.

Left: the other process's write is still undone if the job has rewritten the file since that epoch, holds it without `O_APPEND` or with a
lock, or has changed it in a wrapper script, and if it is the first such write and falls into the restore. Neither Linux nor the file says who
has overwritten a byte. The restored file has a new inode, which a descriptor of the other process does not follow.

## Cost

One `fcntl` per write to a file; about 8 more system calls and a copy of the bytes per append to a temporary file, kept until a later epoch is
published; one marker per rewritten temporary file; one request per cut of a rank with temporary files. A small append took 29 to 37 µs instead of 8 on a
loaded machine.

A cut waits until no thread is between a record and its write. With four threads that only appended, a job of 3.5 s took 9.9 s, so a
process stops recording once three of its threads append at once. Its files are then restored as before.

## Test

Cases `rollback-undoes-concurrent-cache-append` and `rollback-keeps-foreign-appends`, and the unit tests of `append_log.rs`.
