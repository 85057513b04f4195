# Fenced agents wait after job has ended

## Found by

Tester of the core.

## Symptom

Two seeds or voters are paused and fenced, and continue once the job has succeeded. A network outage just before the
job's end did the same to three agents.

Expected: both exit with status 0, which the shared job directory records. Got: both still run after 60 s, and announce
a wait of `--unrecoverable-timeout` (30 minutes).

Frequency on 4d09dfa5: 2 of 2; control 0 of 2.

## Cause

`Discovery::find_failure` (protocol/src/node/discovery.rs) gives up early only if every seed and known voter refuses
connections. A rejoining agent accepts them and gives no answer, so each waits for the other. `read_complete_outcome` is
called only afterwards.

## Fix

An agent of a job with a shared directory looks for the finished marker every 2 failure timeouts while it has no leader, as a
member or after a fence. See [discovery-design.md](../discovery-design.md).

## Cost

One read per agent and 2 failure timeouts without a leader (counted).

## Test

Case `fenced-agents-wait-after-job-has-ended`.
