# Pieces exceed budget of parity node

## Found by

Tester of memory.

## Symptom

With --share-unwritten-pages, parity nodes need more than workers (2 c > 1 + c f). A worker is killed with no spare
left, so the stripe gets pieces.

Expected: no pieces, or a layout that fits. Got: the remaining parity node holds 142 MiB of buffers with a --node-memory
of 132 MiB. Under a real limit its allocation would fail, which fences the stripe's last parity node (not run).

Frequency on 4d09dfa5: 2 of 2; control 0 of 2.

## Cause

protocol/src/state/pieces.rs `plan_pieces` checks only the workers' free memory, but a parity node's shard grows to P /
(P - 1) of its size. supervisor/src/budget.rs `find_parity_shortage` assumes two plain shards.

## Fix

Beyond its two shards a parity node holds one piece per epoch, exactly as a worker does. So its budget minus two shards
now bounds the free memory for which the coordinator plans the pieces.

## Cost

A stripe whose parity nodes are that full has less protection, and says so.

## Test

The case `pieces-exceed-budget-of-parity-node`.
