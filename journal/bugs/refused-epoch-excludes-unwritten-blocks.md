# Refused epoch excludes unwritten blocks

## Found by

Tester of memory.

## Symptom

No fault. With --share-unwritten-pages, the program adds two constant tables in consecutive intervals, so one epoch is
refused for memory after it has chosen the first table's blocks.

Expected: an epoch one interval later, as when the tables come further apart. Got: neither table is ever shared,
although nothing writes them. Every later epoch is refused ("need 171.6 MiB", of 152), and the program is asked to stop.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/memory/sharing.rs: `choose_shared_pages` sets `is_shared` before the epoch is saved. After an abort the
saved epoch's holder lacks the new blocks but has the old ones, so `exclude_copied_blocks` takes the new ones for
written, and excludes them permanently.

## Fix

The predictor records which blocks the holder of the saved epoch has, at the commit, and tests only those for writes.

## Cost

None.

## Test

The case `refused-epoch-excludes-unwritten-blocks`.
