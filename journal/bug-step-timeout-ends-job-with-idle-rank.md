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

Open. The finder proposes: do not count the time in which a rank waits or polls in MPI; `hang/mod.rs` already covers the
case that all ranks wait. Otherwise document that the timeout must exceed the longest wait of any rank.

## Test

Case `step-timeout-ends-job-with-idle-rank`, which is expected to fail.
