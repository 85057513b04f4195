# Stopped ranks lose blocking epoch

## Found by

Tester of memory.

## Symptom

The ranks of more than M workers, but not their agents, get SIGSTOP during the last failure timeout of a blocking
epoch's encoding, and stay stopped for one failure timeout.

Expected: a rollback, as in background mode. Got: the epoch is committed from the stopped ranks' memory, the agents then
kill these ranks before their copy, and the job ends with status 3.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

supervisor/src/watchdog.rs `enforce_timeouts` kills a stopped rank although `is_shard_in_live_memory`, so
`advance_commit` reports `ShardLost` after the previous epoch is gone.

## Fix

The watchdog continues a stopped rank, whose memory can be a saved shard, and kills it only after its copy. See
[live-shard-design.md](../live-shard-design.md).

## Cost

None.

## Test

The case `stopped-ranks-lose-blocking-epoch`.
