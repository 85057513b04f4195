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

Open. The finder proposes: block signals from the description of the regions to the end of the copy, as images do; a
handler can still run on another thread. Verifying the live memory again before the acknowledgement would shorten the
window.

## Test

Case `signal-handler-loses-blocking-epoch`, which is expected to fail. A firewall quota holds the encoding until both ranks
have the signal.
