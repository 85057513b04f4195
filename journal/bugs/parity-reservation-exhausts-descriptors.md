# The reservation of a parity node exhausted its descriptors

## Found by

Tester of the core.

## Symptom

With 1,500 restart files of 64 KiB and a limit of 1,024 descriptors, the parity node and then its replacement were fenced
with `Too many open files`. The job continued without parity.

## Cause

`reserve_buffers` reserved as many memfds as the largest part fits into the largest node state.

## Fix

A parity node reserves at most one buffer per rank of a worker, which add up to a whole shard. A spare reserves at most 8
per rank, the number of restart files that get their own buffer in a rebuild.

## Cost

With more files than that, a spare allocates the rest of its shard during the rebuild; not measured.

## Test

The case `parity-reservation-exhausts-descriptors`.
