# A one-node job's step outlived `respare run`

## Found by

Tester of the command fixes.

## Symptom

After SIGKILL to `respare run`, the job ran until the script ended.

## Cause

The fix of `slurm-batch-shell-exit-kills-launcher` ran a one-node batch job in a Slurm step. Nothing ended that step
with the outer process.

## Fix

The step is removed: the local cluster runs directly in the batch script, as in release 0.3.0.

## Cost

None; `slurm-batch-shell-exit-kills-launcher` has another fix.

## Test

The case `slurm-one-node-step-outlives-run`.
