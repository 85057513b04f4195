# Ranks had `SLURM_JOB_NAME=respare`

## Found by

Tester of Slurm.

## Symptom and cause

Jobs that write to `results/$SLURM_JOB_NAME` overwrote each other. `srun` sets that variable to the name of the agents' step.

## Fix

The agent's task restores the job's value, and the `srun` of `--mpi-launcher` keeps it.

slurm-launch.md has the later comparison of the whole environment.

## Cost

None.

## Test

Case `slurm-ranks-get-wrong-job-name`.
