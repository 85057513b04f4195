# Huge pages exhaust memory in restore

## Found by

Tester of memory.

## Symptom

Transparent huge pages are `madvise`, a little over half of an array's pages are touched (padded rows), the state needs
blocking mode, and one worker is killed.

Expected: one recovery. Got: the restore needs the whole array beside the snapshot, and the OOM killer ends the
surviving worker's rank, and can end its agent too. The job is lost.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/memory/restore.rs: `create_mappings` gives MADV_HUGEPAGE to each mapping that `is_dense` (half saved), so
`fill_mappings` allocates up to twice the saved bytes. `release_holes` frees the excess only in `finish`. No budget
counts it.

## Fix

Only completely saved blocks of 2 MiB get huge pages. See [restored-memory-design.md](../restored-memory-design.md).

## Cost

Not measured: an array whose blocks are all partly used is restored with small pages, which are several times slower to allocate.

## Test

The case `huge-pages-exhaust-memory-in-restore`, and the unit test of `anonymous_region.rs`.
