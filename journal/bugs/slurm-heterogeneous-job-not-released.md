# Slurm heterogeneous job not released

## Found by

Tester of Slurm.

## Symptom

A heterogeneous job loses its batch host, the program ends before Slurm sets that host `DOWN`, and the watcher is a node
of the second component. The case forces the last with a drain; without it, that held in 2 of 2 runs.

Expected: the job is cancelled. Got: the watcher exits, and both components stay `RUNNING` until the time limit.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

Inferred: tools/slurm/src/orphans.rs, can_start_local_task calls `srun` without `--het-group`, which fails on that node,
so watch_batch_host concludes that Slurm refuses all steps.

## Fix

The watcher probes its own node with that node's `--het-group`. `list_agent_steps` still knows only the first
component's nodes.

## Cost

One `squeue` call per further component and failed probe.

## Test

Case `slurm-heterogeneous-job-not-released`.
