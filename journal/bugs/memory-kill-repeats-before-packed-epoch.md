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

The agent reports such a kill as `OutOfMemory`, and the log records the first one. From then on every worker, also a later one, gets
`MinimizeMemory`. Until another epoch is saved, a generation holds its ranks at their first call, as at the job's start. Only the first
kill does that: an epoch after each one would count as progress, and a peak that never fits would never end the job.

## Cost

One blocking epoch after the first OOM kill. The job stays in blocking mode even after that node is replaced. The protocol has a new kind of failure.

## Test

The case `memory-kill-repeats-before-packed-epoch`.
