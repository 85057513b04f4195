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

Open. The finder proposes: save only the modified pages of a mapping that a restore maps again, and copy the others at
the cut. A barrier after all workers' copies would also fix remote-write-precedes-blocking-copy, but not a write by
another process.

## Test

Case `write-to-mapped-output-loses-blocking-epoch`, which is expected to fail.
