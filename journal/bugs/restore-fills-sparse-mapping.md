# Restore fills sparse mapping

## Found by

Tester of memory.

## Symptom

Transparent huge pages are `always`, the kernel's default in Debian. The program keeps a sparse table small with
MADV_NOHUGEPAGE, so its state is 6% of the node. One worker is killed.

Expected: one recovery. Got: the restore allocates a huge page around every saved page, the OOM killer ends the rank
after every restore, and the job ends with status 2.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/memory/restore.rs `create_mappings` creates the mapping with the host's default, and `fill_mappings`
populates it. `release_holes` handles only mappings that `is_dense`.

## Fix

Only completely saved blocks of 2 MiB get huge pages, and `MADV_NOHUGEPAGE` is restored. See [restored-memory-design.md](../restored-memory-design.md).

## Cost

Not measured: the cuts of a program that has given that advice read `/proc/self/smaps`.

## Test

The case `restore-fills-sparse-mapping`.
