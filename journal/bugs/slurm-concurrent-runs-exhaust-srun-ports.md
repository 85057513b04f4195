# Concurrent commands exhausted `SrunPortRange`

## Found by

A tester.

## Symptom

One of three `respare run` commands of a script could not start its agents.

## Cause

With the fix of `slurm-node-reboot-ends-job`, each command could take half of the ports.

## Fix

The commands of a host share that half. Each step holds an abstract socket, whose name the kernel frees at any exit.

## Cost

A command that finds too few uses one step, with a warning.

## Test

The case `slurm-concurrent-runs-exhaust-srun-ports`.
