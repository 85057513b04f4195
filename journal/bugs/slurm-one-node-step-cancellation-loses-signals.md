# A one-node job loses its signals once the step `respare-signals` has ended

## Found by

Tester of the operator's tools.

## Symptom

After `scancel JOB.0` the program keeps running, nothing is printed, and `scancel --signal=USR1` reaches no rank. Seen
once: `scancel --signal=STOP` stops only this step.

## Cause

`respare run` ignores the exit and the stderr of that step's `srun`. By the code, it also ignores a step that cannot
start.

## Fix

The task reports its start. If its `srun` then exits, the step starts again, up to 16 times in all; if it exits earlier, `respare run` prints
its stderr. A signal between two steps is lost, as Slurm loses it between two `srun` commands. Ending the program, as
`srun` would, was rejected: on several nodes a cancelled step is one lost node, which the job survives.

## Cost

None.

## Test

Case `slurm-one-node-step-cancellation-loses-signals`.
