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

If the rebuild of a worker's shard lacks memory while its ranks hold their state, the worker asks for a rollback, which
frees that memory. Only a shortage that lasts for 5 more failure timeouts is a fault of the node.

## Cost

One rollback in that case, in place of a fence and a rollback.

## Test

The case `lost-holder-fences-healthy-node`.
