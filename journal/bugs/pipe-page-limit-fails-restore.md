# Pipe page limit fails restore

## Found by

Tester of scale.

## Symptom

An unprivileged user's ranks run behind `model | cat`, the pipes on a host exceed `fs.pipe-user-pages-soft`, and a
worker is killed. An Open MPI 4 rank holds 6 pipes, and the wrapper adds one. It happened by itself with 512 ranks on a
host whose limit is 49,152 pages (1 of 1). At the common default of 16,384 pages, that is about 150 ranks per host
(computed). In the case, a helper holds the other ranks' pipes.

Expected: the job recovers; it runs and saves epochs beyond that limit, since new pipes only get 8 KiB. Got: status 2 at
the first restore, "cannot restore descriptor 1: Operation not permitted".

Frequency on 4d09dfa5: 5 of 5; control 0 of 3.

## Cause

`create_pipe` (rank/kernel-state/src/descriptors/pipe.rs) fails if `F_SETPIPE_SZ` cannot restore the saved 64 KiB. The
wrapper's pipe was created before MPI's pipes, and a restore creates it after them.

## Fix

A pipe keeps the size that the kernel gives it, if its content fits. See [resource-limits-design.md](../resource-limits-design.md).

## Cost

Beyond the limit, a restored pipe has 8 KiB, like any new one.

## Test

The case `pipe-page-limit-fails-restore`.
