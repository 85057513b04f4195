# Written shared pages exhaust memory after every restore

## Found by

Tester of memory.

## Symptom

No fault. With --share-unwritten-pages, the program starts to write the shared blocks. The state and its whole packed
snapshot would fit the node.

Expected: at most one rollback, and status 0 as without the option. Got: an OOM kill after every restore, a replaced
worker, and status 2.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

supervisor/src/sharing.rs `start_restored_holder` forks a new holder in every restore, also after `has_memory_kill`, so
the written blocks take their whole size again.

## Fix

Open. The finder proposes: after an OOM kill, keep the shared segments in the store and share no more pages if (1 + c) S
fits. Share no pages at all while it fits.

## Test

Case `written-shared-pages-exhaust-memory-after-every-restore`, which is expected to fail.
