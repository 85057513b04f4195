# Memory kill keeps second snapshot copy

## Found by

Design review, then a tester.

## Symptom

No fault. A node has 160 MiB, and a state of 36 MiB in background mode. The rank needs 42 MiB more for a moment, within
one interval of the saved epoch. That fits beside one unpacked snapshot: with `--checkpoint-mode blocking` no rank is
killed.

Expected: one OOM kill, after which the second copy is freed. Got: the cgroup keeps 86 MB of shared memory, the worker
and its replacement are each killed 3 times, and the job ends with "not enough memory".

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

`offer_snapshot` (supervisor/src/restore.rs) starts `retire_store` in the background, and at once sends the store's old
`allocated_bytes`. The restoring rank populates that range (`Mapping::new_sparse`), which allocates the punched pages
again, and `is_retired` prevents a second punch. A trace showed the store at 73, 36 and again 73 MiB; the rest is
inferred.

## Fix

A restoring rank fills page tables only for the slots of its snapshot, so it cannot allocate the others again. It fills the rest when
that store is next lent to it.

## Cost

Not measured: the first cut after a restore fills the page tables that the restore filled before.

## Test

The case `memory-kill-keeps-second-snapshot-copy`.
