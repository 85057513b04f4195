# Port flap rolls back later long step

## Found by

Tester of fixes.

## Symptom

MPI's ports lose their link for 0.3 s, which TCP survives. The program makes 100 more steps with an allreduce each. Rank
0 then works alone for over 15 T (30 s by default), as another component or for an output, before the next epoch is
saved.

Expected: no rollback, as on 4d09dfa5 and 1c3bbe16. Got: "rank 1 has made no progress since an outage of a network
port", and the loss of up to an interval. With `--checkpoint-interval never` (INTERVAL=never) the job starts from the
beginning; by the code, however many hours after the flap.

Frequency: 3 of 3; control 0 of 1; 4d09dfa5 and 1c3bbe16 pass..

## Cause

b9450f89, supervisor/src/hang/lost_port.rs. (1) `may_wait` looks only at the local ranks, so a worker whose ranks wait
reports although rank 0 on another worker computes. (2) Only a commit clears `suspect_time`; any amount of progress
after the port's return does not. With regions, `may_wait` is always true, so by the code any long step suffices.

## Fix

The rollback now needs the ranks of all workers to be stalled at once, which two allgathers confirm. Progress that comes
a whole timeout after the port's return ends the suspicion.

## Cost

Two allgathers per quarter of the timeout while all workers are stalled. With regions, polling looks like computing, so
an unusually long step of all ranks that begins within one timeout of a flap is still rolled back once.

## Test

The case, and `progress_for_one_timeout_ends_the_suspicion`.
