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

Open. The finder proposes: derive the reserve from this worker's own saved size, or limit its sum to the node's budget
less the shard.

## Test

Case `mean-rank-size-exhausts-memory-of-spare`, which is expected to fail.
