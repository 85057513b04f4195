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

Open. The finder proposes: allocate the growth before the acknowledgement, and retry for as long as the ranks are held,
up to --unrecoverable-timeout.

## Test

Case `memory-taken-after-acknowledgement-loses-job`, which is expected to fail.
