# Restore allocates unwritten zero pages

## Found by

Tester of memory.

## Symptom

The program has read a large array that it never writes (calloc, or a Fortran module array), transparent huge pages are
`madvise`, and one worker is killed. Its own peak is half of the node.

Expected: the same memory use after the restore. Got: the rank's anonymous memory grows from 1 to 101 MiB, the OOM
killer ends it after every restore, and the job ends with status 2. Without the kill it succeeds.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/memory/maps.rs `classify_pages` takes the kernel's shared zero page for a private page, and restore.rs
`fill_mappings` allocates and writes every saved page. The same pages also count as state in the budget.

## Fix

An image omits the kernel's page of zeros. See [restored-memory-design.md](../restored-memory-design.md).

## Cost

Counted: a cut compares each such page with zeros, instead of copying it.

## Test

The case `restore-allocates-unwritten-zero-pages`.
