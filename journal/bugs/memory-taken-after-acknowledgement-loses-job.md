# Memory taken after acknowledgement loses job

## Found by

Tester of memory.

## Symptom

In blocking mode, another process takes the free memory of two workers (M = 1) after their acknowledgement, while a
slower stripe delays the commit, and frees it 25 s after the commit.

Expected: the held ranks copy their state once the memory is back. Got: one worker is fenced after the failure timeout.
The other keeps its intact rank but never allocates again, so the recovery waits for a rebuild without a source. It
still waited 80 s later; by the code, the job ends at the deadline of that rebuild.

Frequency on 4d09dfa5: 2 of 2; control 0 of 2.

## Cause

supervisor/src/buffers.rs `request_commit_buffers` allocates only after the commit and gives up after one failure
timeout, and `store_buffer` then reports a permanent node fault.

## Fix

The worker retries until `--unrecoverable-timeout`. After one failure timeout it reports a shortage, which its copy
ends, in place of a permanent fault. The coordinator replaces it only if the stripe can lose every worker that may still
have to copy. Retrying alone would have made the job wait 30 minutes for a single node that it replaces in seconds. See
[live-shard-design.md](../live-shard-design.md).

## Cost

A job whose workers never get the memory back keeps its nodes until the timeout.

## Test

The case `memory-taken-after-acknowledgement-loses-job`.
