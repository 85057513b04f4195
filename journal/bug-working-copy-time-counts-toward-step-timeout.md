# Working copy time counts toward step timeout

## Found by

Tester of real models.

## Symptom

Each step of 50 ms opens a history file, writes 8 bytes and closes it. The job has `--step-timeout 4s`, and one worker
is killed. A copy of that file takes 8 s: 8 MiB at 1 MB/s, in place of tens of GB late in a long run.

Expected: one rollback and status 0. Got: 5 rollbacks and status 1, "made no checkpoint call for the step timeout". With
default options and a copy of 75 to 85 s, the job instead rolled back for "no MPI call for 60s" and copied the file
again (2 of 2).

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

Each generation's first `open` waits for `copy_up` (staging/src/workspace.rs) of the whole file. `observe_rank` in
supervisor/src/watchdog.rs counts that wait as the rank's own time, and the rollback discards the copy, so every attempt
fails.

## Fix

Open. The finder proposes: Pause the step timer, and the hang timer of supervisor/src/late_cut, on all workers while an
agent makes a working copy. The copy also makes a recovery's time grow with the open output: 86 s for a file that stays
open, at that rate.

## Test

Case `working-copy-time-counts-toward-step-timeout`, which is expected to fail.
