# Step timeout ends job with idle rank

## Found by

Tester of MPI.

## Symptom

an idle rank, or a server that polls, waits in MPI for longer than the step timeout while the other ranks run steps of
12 ms.

Expected: status 0, as without the option. Got: a rollback every 4 s, and then status 1: "rank 2 made no checkpoint call
for the step timeout of 3s, after 4 restarts without a newly saved step", although 14 epochs with new work were saved.

Frequency on 4d09dfa5: 3 of 3 (twice in `MPI_Barrier`, once in a loop of `MPI_Iprobe`); control 0 of 1.

## Cause

`supervisor/src/watchdog.rs` `enforce_timeouts` applies the timeout to a rank that waits in MPI, and `has_idle_rank`
keeps those epochs from resetting the count of restarts.

## Fix

Under images, the step timeout runs only while a rank is outside MPI. If all ranks wait or poll, the hang detector
applies the same timeout.
See [the design](../hang-timers-design.md).

## Cost

A rank that waits for ever beside ranks that work is no longer restarted; it cannot be told from an idle one.

## Test

Case `step-timeout-ends-job-with-idle-rank`.
