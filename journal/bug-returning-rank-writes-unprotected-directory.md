# A rank that returns from a pause writes to an unprotected directory

## Found by

Journal.

## Symptom

A fenced rank that continues before its agent appends to an unprotected file, beside its successor.

## Cause

Writes through an open descriptor go directly to the kernel.

## Fix

In a job with an `--unprotected-directory`, the staging library checks [the lease](rank-lease.md) before each write to a file there, and each
truncation or change of a path, in the rank and in its children.

The first verdict was that no fix is possible, since a host can pause between a check and its system call. That is true of one call
per thread, and not of all the calls until the rank's next send.

Left: that call, what the host's page cache held, and writes that the library does not replace: through a mapping, `pwritev2`,
`copy_file_range` or an inline system call. Only the file server could refuse them all. A returning rank's RDMA traffic was not tried.

## Cost

In such a job, up to two more system calls per write, and a round trip to the agent per 100 ms of writing. In any other, one refused
connection per process.

## Test

The case `returning-rank-writes-unprotected-directory`.
