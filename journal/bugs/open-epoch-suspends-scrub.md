# An open epoch suspended the scrub

## Found by

Tester of the core.

## Symptom

While a long step kept an epoch open, a flipped bit in a saved shard stayed unnoticed for 30 scrub intervals. One later
crash ended the job with status 3.

## Cause

`poll_shards` cancelled the scrub and started none while an epoch was open. A cancelled scrub also counted as complete.

## Fix

The scrub ignores open epochs, and a newer saved epoch cancels it. It skips a shard that is still in the ranks' live
memory during a blocking commit. A pause during the encoding would not do: a parity node starts its transfer before the
workers have their snapshots.

With only that change, a scrub that ran at a commit still held the superseded shard when the parity node reserved its next
one: 3.07 shards with `--scrub-interval 1ms`. So a reservation and `BufferPool::take_idle` now wait until the scrub has
released a shard that nothing else holds.

## Cost

A scrub can take its CPU during an encoding, and an allocation at a commit can wait for it to finish one segment.
Neither was measured.

## Test

The case `open-epoch-suspends-scrub`, and `acquire_reuses_the_buffer_of_a_shard_that_only_a_scrub_holds` in
`respare-shard`.
