# A promoted parity node exceeded its memory

## Found by

Tester of the data plane.

## Symptom

In blocking mode without spares, the OOM killer ended each promoted parity node; status 3.

## Cause

Its ranks started beside its parity shard and the rebuilt shard. Parity nodes also kept surplus idle buffers after a
growth.

## Fix

After a blocking epoch, a node with two slots starts no generation. A worker frees its idle buffers whenever it
publishes an epoch, which precedes that start. Parity nodes and spares free the buffers beyond their reservation, and a
parity node reserves no more than one shard.

## Cost

Such a recovery starts its ranks after the rebuild, not beside it; not measured.

## Test

The case `promoted-parity-node-exceeds-memory-budget`.
