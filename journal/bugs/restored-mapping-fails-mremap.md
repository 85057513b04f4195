# Restored mapping fails mremap

## Found by

Tester of memory.

## Symptom

At the cut, one part of a mapping of at least 4 MiB has another protection: a guard page, a read-only part, or a reserve
that is not committed yet. After a worker's death, the program makes it uniform again and grows it with mremap.

Expected: mremap succeeds, as without the kill. Got: EFAULT, with which the program fails. A mapping of 2 MiB works.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/memory/restore.rs `create_mappings` gives MADV_HUGEPAGE only to the dense part (`release_holes` sets
MADV_NOHUGEPAGE), so the kernel never merges the parts again, and mremap needs one mapping. Inferred from the size
threshold.

## Fix

Adjacent private anonymous mappings are restored as one. See [restored-memory-design.md](../restored-memory-design.md).

## Cost

Counted: about five system calls per group of adjacent mappings.

## Test

The case `restored-mapping-fails-mremap`, and the unit test of `anonymous_region.rs`.
