# A rank that returns from a pause writes to an unprotected directory

## Found by

Journal.

## Symptom

A fenced rank that continues before its agent appends to an unprotected file, beside its successor.

## Cause

Writes through an open descriptor go directly to the kernel.

## Fix

In a job with an `--unprotected-directory`, the staging library checks [the lease](../rank-lease.md) before each write to a file there, and each
truncation or change of a path, in the rank and in its children.

The first verdict was that no fix is possible, since a host can pause between a check and its system call. That is true of one call
per thread, and not of all the calls until the rank's next send.

`pwritev2`, `copy_file_range`, `sendfile`, `splice`, asynchronous writes and the creation of a mapping now make the same check. An agent that
returns also approved calls on temporary paths until it learned of its fence, such as the removal of its successor's file. It now holds them while
its lease has expired.

Left: that call, what the host's page cache held, stores to a mapping, and inline writes. A host can freeze inside the kernel, after any check
that a process can make, and a store is no call at all. A path through a link that the successor revokes only moves the race behind the lookup. So only
the file server could refuse them, and an ordinary user cannot fence an NFS client. The successor cannot detect them either, since a file does not record
its writer. A returning rank's RDMA traffic was not tried.

## Cost

In such a job, up to two more system calls per write, and a round trip to the agent per 100 ms of writing. In any other, one refused
connection per process.

## Test

The case `returning-rank-writes-unprotected-directory`.
