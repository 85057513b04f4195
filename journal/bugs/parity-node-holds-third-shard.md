# A parity node held a third shard

## Found by

Tester of the core.

## Symptom

With 4 ranks per node and a state that grew after the first epoch, a parity node held 2.75 shards. With restart files
below 64 KiB it held 3.

## Cause

`BufferPool::reserve` counted an idle buffer of a whole shard as one of the R buffers that it was asked for, and
allocated R - 1 more. Segments below 64 KiB were on the heap, so their share of the reservation was never used.

## Fix

A parity node with idle buffers calls `reserve_spread`, which adds only the missing bytes. Short segments are stored in
the pool's buffers if they add up to 1 MiB.

## Cost

A parity node with one large idle buffer that becomes a worker allocates the buffers of R - 1 ranks during the rebuild;
not measured.

## Test

The case `parity-node-holds-third-shard`, `spread_reservation_frees_buffers_beyond_its_total` in `respare-shard`, and
`packed_restart_files_and_short_parity_segments_are_rebuilt` in `respare-transfer`.
