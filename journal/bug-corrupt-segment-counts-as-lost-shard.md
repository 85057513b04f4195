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

Open. The finder proposes: count erasures by segment index. For equal shards, which the journal calls impossible, a
single flipped bit can be found by trying the segment's 524,288 bits against its checksum.

## Test

Case `corrupt-segment-counts-as-lost-shard`, which is expected to fail.
