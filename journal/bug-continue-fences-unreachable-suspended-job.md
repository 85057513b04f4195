# `--continue` fences a suspended job whose hosts it cannot reach

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

On a mount with host-local locks and without Slurm, a job with `--continue` takes the output directory of a suspended job whose
hosts it cannot reach.

## Cause

Such a job holds no visible lock, writes nothing and answers nothing.

## Fix

Open; no fix is possible. A crashed job, which a chain must continue, gives the same observations.

## Cost

None.

## Test

Case `continue-fences-unreachable-suspended-job`, which is expected to fail. A new lock file and a network namespace stand for the
other host.
