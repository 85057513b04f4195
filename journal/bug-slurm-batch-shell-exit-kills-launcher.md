# The script's exit killed a one-node job

## Found by

Tester of Slurm and real programs.

## Symptom

`scancel` left no restart.

## Cause

The local cluster was part of the batch step, which Slurm kills when its shell exits.

## Fix

In a batch script of one node, `run` repeats itself in a step, and passes its signals on. It runs directly with
`--local`, or where no step can start.

Left: After `scancel`, Slurm kills `srun` or the launcher with the script, so the last stdout can be missing from
slurm-N.out.

## Cost

Two Slurm steps per one-node run; not measured.

## Test

The case `slurm-batch-shell-exit-kills-launcher`.
