# Memory kill repeats before packed epoch

## Found by

Tester of memory.

## Symptom

No fault. A temporary buffer, as in a restart writer, fits beside a packed snapshot but not beside the unpacked saved
one, and comes less than one interval after the saved epoch.

Expected: one rollback, a packed epoch, and status 0. Got: no epoch follows any rollback, so the same step is killed
each time, the spare is used up, and the job ends with status 2.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`has_memory_kill` (agent/src/memory_kills.rs) affects only the next epoch, and protocol/src/state/apply.rs `roll_back`
restarts the interval and clears `is_epoch_overdue`. The unpacked snapshot stays. A replacement node does not inherit
the flag.

## Fix

Open. The finder proposes: after an OOM kill, hold the restored ranks for an immediate packed epoch on all workers, or
pack the saved snapshot in the agent.

## Test

Case `memory-kill-repeats-before-packed-epoch`, which is expected to fail.
