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

A restore that follows an OOM kill starts no holder if the state fits beside the whole packed snapshot. That generation shares no
pages unless an epoch lacks memory.

## Cost

The worker then holds the whole packed snapshot.

## Test

The case `written-shared-pages-exhaust-memory-after-every-restore`.
