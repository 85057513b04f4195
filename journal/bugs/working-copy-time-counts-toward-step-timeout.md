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

While an agent copies a file, its hang timers pause, and a blocked rank is no suspect. With `--step-timeout`, the
workers exchange four times per timeout whether any of them copies, and pause their step timers: with regions, the ranks
of other workers are timed while they wait. The time of a recovery still grows with the open output.

## Cost

With `--step-timeout`, one allgather of one byte per quarter of it; not measured. The copies of a publication pause the
timers too.

## Test

The case, and `working-copy-time-counts-on-other-worker` for regions.
