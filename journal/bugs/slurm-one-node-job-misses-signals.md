# Slurm's signals did not reach a one-node job

## Found by

A developer, in Slurm's source.

## Symptom

`scancel --signal=USR1` had no effect.

## Cause

Slurm signals the tasks of steps, and the local cluster runs in the batch script.

## Fix

`run` starts a step whose only task prints the signals that it receives, and forwards those.

## Cost

One step per command.

## Test

The case `slurm-one-node-job-misses-signals`.
