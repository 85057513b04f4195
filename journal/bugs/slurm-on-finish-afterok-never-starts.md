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

The manual now has the `--on-finish` script itself. It tests `RESPARE_EXIT_STATUS`, and uses `afterany`. Only slurmstepd
on the batch host can complete a batch job, so respare cannot give it another state than `CANCELLED`. Rewriting the
dependencies of queued jobs was rejected: a job that was submitted earlier depends on the lines of the script that have
not run.

## Cost

Users must change that line of their scripts; the changelog says so.

## Test

Case `slurm-on-finish-afterok-never-starts`.
