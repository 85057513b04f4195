# Slurm on finish afterok never starts

## Found by

Tester of Slurm.

## Symptom

Exactly that script, whose last line is `sbatch --dependency=afterok:$SLURM_JOB_ID job.sbatch`. The batch host crashes,
and the program succeeds.

Expected: the next segment runs. Got: `--on-finish` submits it, respare then cancels the first job, and the segment
stays `PENDING (DependencyNeverSatisfied)`. The remedy fails in the only case for which the manual offers it.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/slurm/src/orphans.rs, release_allocation: `scancel` makes the state `CANCELLED`, which never satisfies `afterok`.

## Fix

Open. The finder proposes: Let the manual's script test `RESPARE_EXIT_STATUS` and use `afterany` (the case reads that
line from the manual), and say in docs/slurm.md that `afterok` fails after a lost batch host or a take-over. On a spare
job's agent, `SLURM_JOB_ID` is also not the script's.

## Test

Case `slurm-on-finish-afterok-never-starts`, which is expected to fail.
