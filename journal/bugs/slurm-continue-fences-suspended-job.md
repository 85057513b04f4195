# A job that Slurm had suspended was fenced

## Found by

Review of the code; reproduced by a developer.

## Symptom

After `scontrol suspend`, a job with `--continue` that saw none of the first job's locks took its output directory. The first job
failed when it was resumed.

## Cause

A suspended job sends no heartbeat. With host-local locks and unreachable hosts, it equals a crashed one.

## Fix

Before it releases an unfinished job, a command asks `squeue` for the state of the Slurm job that owns it, and refuses while that
is `SUSPENDED` or `STOPPED`. `RUNNING` proves nothing, since an allocation can outlive a killed job.

Left: without Slurm's commands, nothing tells such a job from a crashed one.

## Cost

One `squeue` per command that finds another Slurm job's unfinished output. That command fails while `squeue` does.

## Test

The case `slurm-continue-fences-suspended-job`. It replaces the lock file in place of a mount with host-local locks.
