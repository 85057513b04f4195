# A quick reboot of a node ends the job

## Found by

Tester of the operator's tools.

## Symptom

`srun` aborts the agents' step when a node returns empty within `SlurmdTimeout`.

## Cause

All agents share one step.

## Fix

`respare run` starts a step per node by default, also with `--join`. No option of `srun` prevents the abort
(step_launch.c).

Left: the agents still share one step, with a warning, on Slingshot, where the ranks of different steps cannot reach
each other, and if the steps would take over half of `SrunPortRange`, `MaxStepCount` or `ulimit -u`.

## Cost

One `srun` per node on the batch host, and as many steps in the accounting. A run on 12 nodes took 1.70 s instead of
1.56 s; larger jobs were not measured.

## Test

The cases `slurm-node-reboot-ends-job` and `slurm-spare-job-reboot-ends-its-agents`.
