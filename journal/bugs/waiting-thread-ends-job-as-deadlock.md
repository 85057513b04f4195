# Waiting thread ends job as deadlock

## Found by

Tester of MPI.

## Symptom

with `MPI_THREAD_MULTIPLE`, a coupler's main thread waits in `MPI_Recv` while its second thread polls once per second
for the next input and appends to a log. The other ranks wait for the coupler. The input is over 105 failure timeouts
late (210 s by default).

Expected: status 0 once the input arrives, as when the main thread polls. Got: two rollbacks, and then status 1: "all
other ranks have waited in MPI for 30.0s without progress, 3 times in a row; either the program has a deadlock ...".

Frequency on 4d09dfa5: 2 of 2 (Open MPI 4, MPICH 4); control 0 of 1.

## Cause

`supervisor/src/hang/mod.rs` `has_computing_thread` accepts only a thread that is in state R or D at the tick. One that
sleeps between its polls, or waits for a child process, is not seen.

## Fix

The third wait in a row causes a warning, and ends the job only once it has lasted for `--unrecoverable-timeout`. A
program that waits longer in this way must raise that option or set `--step-timeout`.
See [the design](../hang-timers-design.md).

## Cost

Two rollbacks remain. A deadlock keeps its nodes for 30 minutes by default.

## Test

Case `waiting-thread-ends-job-as-deadlock`.
