# A one-node job's step hid a write error of stdout

## Found by

Tester of the command fixes.

## Symptom

With stdout on a full disk, the status was 0 and the logs were deleted.

## Cause

The fix of `slurm-batch-shell-exit-kills-launcher` ran a one-node batch job in a Slurm step. `srun` got the write error,
and exited with 0.

## Fix

The step is removed: the local cluster runs directly in the batch script, as in release 0.3.0.

## Cost

None; `slurm-batch-shell-exit-kills-launcher` has another fix.

## Test

The case `slurm-one-node-step-hides-stdout-error`.
