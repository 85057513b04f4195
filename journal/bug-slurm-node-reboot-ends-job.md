# A quick reboot of a node ends the job

## Found by

Tester of the operator's tools.

## Symptom

`srun` aborts the agents' step when a node returns empty within `SlurmdTimeout`.

## Cause

All agents share one step.

## Fix

Not fixed. A step per node cannot simply become the default, because on Slingshot the ranks of different steps cannot
reach each other.

Left: Without `--step-per-node`, Slurm ends the job if a node reboots within `SlurmdTimeout`.

## Cost

None.

## Test

The case `slurm-node-reboot-ends-job`.
