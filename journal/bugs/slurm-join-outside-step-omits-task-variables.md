# Slurm join outside step omits task variables

## Found by

Tester of operator's tools.

## Symptom

`respare agent --join` runs in a login shell of a node, outside a Slurm step, and a drain moves a rank of a Slurm job
there. The program has regions, and reads `SLURM_PROCID`.

Expected: the result 200. Got: 100, in a COMPLETED job; the rank has `SLURM_JOB_ID` but no `SLURM_PROCID`. By the code,
images are affected if the program starts again before its first epoch.

Frequency: 4 of 4; control 0 of 1.

## Cause

`RankEnvironment::new` (cli/src/rank_environment.rs) derives `has_tasks` from this agent's own `SLURM_JOB_ID`, not from
`job_variables`. Conversely, a spare under Slurm adds task variables to a job that had none (by reading).

## Fix

The job's variables decide.

## Cost

None.

## Test

Case `slurm-join-outside-step-omits-task-variables`.
