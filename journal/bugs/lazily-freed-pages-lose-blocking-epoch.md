# Lazily freed pages lose blocking epoch

## Found by

Tester of memory.

## Symptom

No fault. The program or its allocator frees memory with MADV_FREE, the epoch is blocking, and the copy after the commit
makes the kernel reclaim memory.

Expected: the job continues. Got: every worker loses its shard, and the job ends with status 3, "a saved shard failed
its checksum or was lost with a rank".

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/memory/maps.rs `classify_pages` saves lazily freed pages, and shard/src/available_memory.rs counts them
as available too (`inactive_file`, `MemAvailable`). The commit's allocation discards them, so the copy differs from the
encoded bytes (supervisor/src/epoch/commit.rs `finish_commit_copy`) after the previous epoch is gone. Inferred from the
code and the control.

## Fix

Before its checksums, a rank applies `MADV_PAGEOUT` to each mapping for which `smaps` shows `LazyFree`. The kernel's
lists of file pages, on which such pages stay even after a new write, count as available only up to the size of the page
cache. Writing to the pages was rejected: it takes back memory that the program has given up. See
[live-shard-design.md](../live-shard-design.md).

## Cost

One read of `smaps` per rank and blocking epoch; not measured. In a mapping with such pages, the kernel can also split
huge pages, or move other pages to swap.

## Test

The case, and `reused_lazily_freed_pages_are_not_available`.
