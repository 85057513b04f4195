# Write to mapped output loses blocking epoch

## Found by

Tester of memory.

## Symptom

No fault. With images in blocking mode, ranks read an output through a MAP_PRIVATE mapping, and a rank of a faster node
writes to that file directly after the cut.

Expected: wrong_count=0, as in background mode. Got: the slower workers lose their shards of the epoch that was just
committed, and the job ends with status 3.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/memory/capture.rs `add_mapping` puts all pages of such a mapping into the image, although a restore maps
the file again. supervisor/src/epoch/commit.rs `advance_commit` releases each node after its own copy, so the pages
change between the encoding and the copy.

## Fix

No rank writes before all workers have copied. A write by another process during the encoding aborts the epoch. See
[live-shard-design.md](../live-shard-design.md).

## Cost

That of `remote-write-precedes-blocking-copy`, and one more read of the live memory; not measured.

## Test

The case, and `change_of_live_memory_after_its_checksums_fails_the_encoding` in the data plane.
