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

Open. The finder proposes: Take a direct signal as final once the rank has computed for its handler timeout, as the
forwarded one is, or keep the unhandled mask in the shard. It also happens once all workers have been drained or
replaced.

## Test

Case `slurm-sigterm-after-take-over-rolls-back`, which is expected to fail.
