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

Open. The finder proposes: create adjacent anonymous mappings as one, with the same advice, and split it with mprotect.
Parts of one shared anonymous mapping become separate objects and fail in the same way; one that had shrunk gives SIGBUS
when it grows again.

## Test

Case `restored-mapping-fails-mremap`, which is expected to fail.
