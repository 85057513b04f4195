# The death of a peer at a blocking commit lost other shards

## Found by

Tester of the data plane.

## Symptom

With Open MPI 5 in blocking mode, one drain or kill at a commit gave status 3.

## Cause

Ranks whose live memory was the saved shard polled `MPI_Iprobe`, which aborts once a peer is gone.

## Fix

In blocking mode the workers pass a barrier once all snapshots are described, and then pause the polling until they
release the ranks. The seal of the output cannot serve as that barrier, because it is local without a shared file
system. Pausing at `SnapshotDescribed` would hang peers that still wait for queued messages.

## Cost

One more allgather of the workers per blocking epoch; not measured.

## Test

The case `blocking-commit-peer-death-aborts-waiting-ranks`.
