# SIGTERM to the process group of `respare run` killed the agents

## Found by

A tester.

## Symptom

With `timeout` in an allocation, the model wrote no restart, and the status was 3.

## Cause

`srun` was in that group, and kills its step at SIGTERM.

## Fix

Each `srun` has its own process group.

## Cost

None.

## Test

The case `slurm-timeout-command-kills-agents`.
