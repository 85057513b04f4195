# Paused ranks count as killed

## Found by

Tester of the core.

## Symptom

17 outages of the whole network fall in one checkpoint interval. After each, one worker returns 3 failure timeouts after
the others.

Expected: one rollback for each, as when all return together. Got: "rank N was stopped for 300ms and has been killed,
after 16 restarts without a newly saved step", and the job fails.

Frequency on 4d09dfa5: 2 of 2; control 0 of 2.

## Cause

After `end_pause` the ranks stay stopped, the `Interrupted` failure waits for the late worker's probe, and
`enforce_timeouts` (supervisor/src/watchdog.rs) then reports `Killed`.

## Fix

After the agent has stopped its ranks, neither `stopped_time` nor the step timer runs. See
[job-loss-design.md](../job-loss-design.md).

## Cost

None.

## Test

The case `paused-ranks-count-as-killed`.
