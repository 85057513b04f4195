# Slurm controller outage keeps allocation

## Found by

Tester of the operator's tools.

## Symptom

A job has lost its batch host. `slurmctld` is down, as during a restart, when the program ends. It returns, and the host is set `DOWN`.

Promise: docs/slurm.md, "When the program has ended and Slurm has set the host `DOWN`, respare cancels the Slurm job".

Expected: the job is cancelled. Got: no process of it is left, and it stays `RUNNING`, with its nodes, until its time limit.

Frequency: 2 of 2; control 0 of 1. 4d09dfa5 has it too.

## Cause

tools/slurm/src/orphans.rs, `watch_batch_host`: any error of `scontrol`, `squeue` or `scancel` in `release_allocation` ends the only watcher, which
polls every 3 s for up to `SlurmdTimeout`. `end_agent` (cli/src/agent/ending.rs) makes one attempt too. `end_lost_launch` and
`end_superseded_launch` repeat such errors.

## Fix

The watcher repeats its work every 5 s for up to 30 minutes after a command of Slurm has failed. It does so only for a job of `respare run`: agents that a script starts
itself can be in a container that never reaches the controller, and the script waits for them. The one attempt of an agent outside the allocation is unchanged.

Cost: that wait, in an allocation that would be idle anyway.

## Test

Case `slurm-controller-outage-keeps-allocation`.
