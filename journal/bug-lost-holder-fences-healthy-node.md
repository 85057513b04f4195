# Lost holder fences healthy node

## Found by

Tester of memory.

## Symptom

The state fits only with --share-unwritten-pages. Its holder is killed, and a scrub notices that.

Expected: the shard is rebuilt, or replaced by an epoch, and the node stays. Got: the healthy node is fenced with
"cannot allocate a shard" and exits, the job rolls back, and a parity node is used up.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

transfer/src/result_memory.rs `allocate_worker` rebuilds the whole packed shard beside the running ranks, which needs (1
+ c) S. protocol/src/node/participant/transfers.rs `handle_transfer_end` makes the shortage a node fault.

## Fix

Open. The finder proposes: replace the shard with an immediate epoch, or roll this node's ranks back before the rebuild,
without a fence. A flipped bit in such a shard takes the same path (not run).

## Test

Case `lost-holder-fences-healthy-node`, which is expected to fail.
