# `--continue` fences a suspended job that it cannot reach

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

A job outside Slurm is suspended. A command on a host that sees neither its locks nor its agents takes its directory, and the first job fails when it resumes.

## Cause

Such a job has no heartbeat, no lock and no answer, like a killed one.

## Fix

Open. The command's evidence is equal in both histories, and it must accept the killed job. [Slurm's state](slurm-continue-fences-suspended-job.md) is used where it exists.

## Test

The case `continue-fences-unreachable-suspended-job`, which is expected to fail.
