# Corrupt segment counts as lost shard

## Found by

Tester of memory.

## Symptom

One bit flips in a worker's saved snapshot, and M other workers are killed before the next scrub. Their shards are
shorter than the damaged segment's offset.

Expected: a recovery, since that segment index has one unknown symbol and two intact parity symbols. Got: status 3,
"lost nodes 1, 2, 3 and tolerates 2".

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

one damaged segment drops the whole shard (protocol/src/node/participant/transfers.rs `handle_transfer_end`,
coordinator/recovery.rs `decide_lost_shard`).

## Fix

None, since no promise is broken: a corrupt shard and M dead nodes are M + 1 failures. The job was decodable only
because its shards are unequal. Erasures per segment, or a search for the bit, would be new features.

## Cost

None.

## Test

The case first required success, which it also got by chance if the short shards were rebuilt before anything read the
bit. It now requires success after a scrub. Without one it requires status 3 and no output, or that right result.
