# A one-node job in a container writes no restart

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

`respare run` can neither trace its batch script nor call `srun`. After `scancel`, the program has written no restart.

## Cause

Slurm kills the batch step as soon as the script's shell has died of SIGTERM.

## Fix

Open. Only a tracer, another step or the script's own trap keeps a process alive then, and the first two are unavailable. The warning at the start names the trap.

## Test

The case `slurm-container-job-writes-no-restart`, which is expected to fail.
