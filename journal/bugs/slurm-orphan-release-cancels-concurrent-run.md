# Releasing an allocation killed another program in it

## Found by

A tester.

## Symptom

After the loss of the batch host, the first of two concurrent commands to end cancelled the Slurm job.

## Cause

The watcher considered only its own job.

## Fix

Agents record their steps. The job is cancelled only if it has no other step of agents. Of several watchers, that of the
first step waits.

Left: a step of several nodes that Slurm keeps after its end can hold the allocation until its time limit.

## Cost

One file per step.

## Test

The case `slurm-orphan-release-cancels-concurrent-run`.
