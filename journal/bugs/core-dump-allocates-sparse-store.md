# Core dump allocates sparse store

## Found by

Tester of memory.

## Symptom

Core dumps are enabled, the job is in background mode after its second epoch, the state is a fifth of the node's memory,
and ranks crash once.

Expected: one rollback. Got: each dump fills the node's memory, the OOM killer ends the dumping ranks and then a
restored one, and the job rolls back twice and counts as short of memory from then on.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`MappingCache` in rank-ipc keeps the whole sparse store (8 times the state, shard/src/store.rs) mapped in the rank
without MADV_DONTDUMP. A dump reads every page of a memfd mapping, which allocates it in the agent's store. Inferred
from the kernel's report: 116 MiB of shared memory for 32 MiB of state.

## Fix

Every mapping of a buffer has `MADV_DONTDUMP`.

## Cost

Counted: one system call per mapping.

## Test

The case `core-dump-allocates-sparse-store`.
