# A one-node job under `sg` writes no restart

## Found by

The remainder of an earlier fix.

## Symptom

`scancel` of `sg project -c "respare run ..."` left no restart file.

## Cause

A process with another group cannot trace the script, and Slurm 22.05 refused the step in which the launcher continues,
since its `srun` had that group too.

## Fix

`srun` runs under `sg` with the script's group, and the step's task under `sg` with the command's. Changing only the
task's group was tried first, and failed for that refusal.

Left: a container. Slurm also refuses the step `respare-signals` under `sg`, so `scancel --signal` does not reach the
ranks, with a warning.

## Cost

One `srun` for such a command.

## Test

Case `slurm-job-under-sg-writes-no-restart`.
