# A one-node job's step consumed the script's stdin

## Found by

Tester of the command fixes.

## Symptom

`while read x; do respare run ...; done < list` ran only once, with status 0.

## Cause

The fix of `slurm-batch-shell-exit-kills-launcher` ran a one-node batch job in a Slurm step. `srun` reads its stdin to
the end.

## Fix

The step is removed: the local cluster runs directly in the batch script, as in release 0.3.0.

## Cost

None; `slurm-batch-shell-exit-kills-launcher` has another fix.

## Test

The case `slurm-one-node-step-consumes-stdin`.
