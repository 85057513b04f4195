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

Open. The finder proposes: Do not count `stopped_time` while `was_paused` is set.

## Test

Case `paused-ranks-count-as-killed`, which is expected to fail.
