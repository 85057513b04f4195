# Site write errors fence only writer

## Found by

Tester of the core.

## Symptom

Every write to the shared file system fails with EIO on all hosts for 40 failure timeouts, while metadata operations
work. Only rank 0 writes files.

Expected: the job waits, and fences no node. Got: rank 0's healthy worker is fenced because "the file system fails only
for this node", and a spare is used. The result is right.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`replace_failing_writer` (coordinator/mounts.rs) takes the silence of nodes that have not written for proof that they
can.

## Fix

While the job waits for errors of the file system, each probe of a spare also writes a file, so the worker is no longer
the only node with errors. A first attempt fenced it when the fault ended, since the spares recovered before its next
publication; they now report the error for 15 failure timeouts more. A job without spares still has no such control.

## Cost

One file of 4 KiB per spare and failure timeout of an outage.

## Test

The case `site-write-errors-fence-only-writer`.
