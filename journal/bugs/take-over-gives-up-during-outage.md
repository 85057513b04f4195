# Take over gives up during outage

## Found by

Tester of Slurm.

## Symptom

`--take-over` starts while the job is paused, or its network is down, for over 120 s, with default options.

Expected: the take-over follows the outage. Got: it exits with 2 after 120 s, while the job survives. Under Slurm (1 of
1, with the first job's network down for 135 s), the manual's campaign script then cancels the next successor, so
nothing takes the run over before its time limit.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/run/take_over.rs, wait_for_running_job uses `get_start_timeout()`, although the heartbeats show that the
job is alive and waits for 30 minutes.

## Fix

`--take-over` and `--join` wait for the outage timeout while the job has live agents. See
[discovery-design.md](../discovery-design.md).

## Cost

A waiting take-over holds its nodes through the outage.

## Test

Case `take-over-gives-up-during-outage`.
