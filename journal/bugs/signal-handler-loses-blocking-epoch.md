# Signal handler loses blocking epoch

## Found by

Tester of memory.

## Symptom

No fault. With regions, the ranks get a signal directly while a blocking epoch is encoded, and the handler sets a flag
in the registered state. respare.h forbids only use by another thread.

Expected: the program stops in order, as in background mode. Got: the epoch is committed, every worker's copy differs
from it, and the job ends with status 3 instead of writing its restart.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

the signal gate (rank-ipc/src/signal_gate.rs) delays only forwarded signals, and a rank with regions blocks none in its
checkpoint call. A segment that was unchanged or already sent is not read again before the commit, and
`finish_commit_copy` (supervisor/src/epoch/commit.rs) then reports `ShardLost`.

## Fix

From the description of its regions until its release, a rank replaces each handler by one that records the signal, and
then sends it again with its `siginfo_t`. The proposed signal mask was not used: the kernel would run the handler on a
thread of MPI instead. See [live-shard-design.md](../live-shard-design.md).

## Cost

About 60 calls of `sigaction` per rank and blocking epoch, by count. A direct signal is delayed until the end of the
epoch, as a forwarded one is.

## Test

The case, and the unit test of `deferred_signals.rs`.
