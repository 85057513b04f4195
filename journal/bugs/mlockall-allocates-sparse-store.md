# Mlockall allocates sparse store

## Found by

Tester of memory.

## Symptom

No fault. The program calls mlockall(MCL_FUTURE), and its state is over a ninth of the node's memory.

Expected: no OOM kill. Got: the second background epoch allocates eight times the state, the OOM killer ends the rank,
and the job rolls back and stays in blocking mode.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`MappingCache::map_buffer` in rank-ipc maps the whole sparse store (EXTENSION_FACTOR in shard/src/store.rs) in the rank,
and the kernel populates a locked mapping. With a state of 33 MiB, the rank's VmHWM was 338 MiB.

## Fix

A buffer is mapped with `PROT_NONE`, unlocked, and only then made accessible.

## Cost

Counted: two system calls per mapping.

## Test

The case `mlockall-allocates-sparse-store`.
