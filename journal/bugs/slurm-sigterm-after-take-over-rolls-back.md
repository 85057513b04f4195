# Slurm sigterm after take over rolls back

## Found by

Tester of Slurm.

## Symptom

A program without a SIGTERM handler has been taken over at any earlier time, and its job is cancelled or reaches its
time limit, where Slurm signals the ranks too. No fault. This is every job of a campaign but the first.

Expected: status 143, and the restart file that it wrote since the last epoch, as without the take-over. Got: "rank 0
received signal 15 before it had a handler", a rollback, and ranks that compute on until SIGKILL. The status is 3, and
the restart is lost.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3. After one node's failure instead of a take-over: 0 of 2.

## Cause

node/supervisor/src/direct_signals.rs, count_direct_signal: `may_have_lost_handler` stays true for ever on a former
spare. queue_signal in signals.rs relies on "ranks on the other workers" that die, and after a take-over there are none;
the repeated signal then waits for two intervals.

## Fix

A rollback can have undone a handler only in the work that it has undone. A direct signal is therefore final once the
rank has computed for a failure timeout and twice that time (`has_repeated_undone_work`). The plan of a generation has
the time since the resumed cut. A worker that has had an earlier generation takes at least the checkpoint interval,
since the plan's time begins anew after an outage. Two intervals for every rank, as for a forwarded signal, would have
left the bug for hours after each take-over of a job with a long interval.

## Cost

None.

## Test

Case `slurm-sigterm-after-take-over-rolls-back`.
