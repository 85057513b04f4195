# Ranks under `--mpi-launcher srun` had no `SLURM_PROCID`

## Found by

Tester of Slurm.

## Symptom and cause

All ranks of `model > log.$SLURM_PROCID` wrote one file, with status 0. The fix for `mpi-launcher-colon-form-loses-appnum` had made
removed variables stay removed. But the agent removes those of its own step so that the launcher's values replace them.

## Fix

Only `I_MPI_TUNING_MODE` stays removed.

## Cost

None.

## Test

Case `mpi-launcher-srun-drops-task-variables`.
