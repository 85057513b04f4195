# Remote write precedes blocking copy

## Found by

Tester of memory.

## Symptom

No fault. With regions in blocking mode, a rank writes to other nodes' registered windows directly after its checkpoint
call (passive target). MPICH's progress thread applies the write, as an RDMA adapter would.

Expected: counter=100, as in background mode. Got: the slower workers lose their shards of the epoch that was just
committed, and the job ends with status 3.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

supervisor/src/epoch/commit.rs `advance_commit` releases a node's ranks once that node has copied. The barrier of the
seal precedes the commit, and so the copy of a blocking epoch. `finish_commit_copy` finds a changed region and reports
`ShardLost`.

## Fix

The ranks leave a blocking epoch only after an allgather that follows the copies of all workers. See
[live-shard-design.md](../live-shard-design.md).

## Cost

One allgather per blocking epoch, and the ranks of a small worker wait for the largest one; not measured.

## Test

The case `remote-write-precedes-blocking-copy`.
