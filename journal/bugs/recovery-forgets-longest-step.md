# Recovery forgets longest step

## Found by

Tester of MPI.

## Symptom

a serial phase of 10 s, then a node failure, then a serial phase of 20 s. The least timeout is 15 s.

Expected: no rollback for a hang, since the timeout is 40 s; so it is without the failure. Got: "has made no MPI call
for 15s ... the job rolls back once". A model with a periodic serial phase thus repeats it, and up to an interval of
work, after each failure.

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

`supervisor/src/late_cut/mod.rs` `LateCuts::create_successor` keeps `remedies` but drops `timers.longest_step`. That
value reaches `History` only in a round, and no round follows the end of a phase unless another cut is late.

## Fix

A worker keeps its longest step across generations. The value of a former spare counts only if no worker has seen the
job's start.
See [the design](../hang-timers-design.md).

## Cost

None.

## Test

Case `recovery-forgets-longest-step`.
