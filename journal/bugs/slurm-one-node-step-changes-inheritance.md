# A one-node job's step changed what the ranks inherit

## Found by

Tester of the command fixes.

## Symptom

The ranks had another `SLURM_JOB_NAME` and stack limit and no `SLURM_JOB_NUM_NODES`, and `--events >(command)` was
refused.

## Cause

The fix of `slurm-batch-shell-exit-kills-launcher` ran a one-node batch job in a Slurm step. A step has its own
variables and limits, and none of the script's descriptors.

## Fix

The step is removed: the local cluster runs directly in the batch script, as in release 0.3.0.

## Cost

None; `slurm-batch-shell-exit-kills-launcher` has another fix.

## Test

The case `slurm-one-node-step-changes-inheritance`.
