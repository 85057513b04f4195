# Mean rank size exhausts memory of spare

## Found by

Tester of memory.

## Symptom

Programs have their own --ranks-per-node (many small ranks per node, and few large ones), the job is in blocking mode,
and a worker of the small ranks is killed. Every node's state is at most 36% of its memory.

Expected: the spare takes over. Got: the healthy spare runs out of memory during the rebuild, and is fenced and exits,
or the OOM killer ends its ranks. The parity node is used up in its place.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

protocol/src/node/participant/ranks.rs `command_generation` gives each rank the job-wide `mean_snapshot_bytes`, which
lower-half/src/memory/page_reserve.rs allocates while it waits, with no check of the memory. Six ranks of 8 MiB allocate
26 MiB each.

## Fix

The reserves of a worker's ranks sum to at most the largest shard, or the mean state of a worker. The log does not have each
worker's own size, and some worker has held that much.

## Cost

None for a job whose workers have equally many ranks.

## Test

The case `mean-rank-size-exhausts-memory-of-spare`.
