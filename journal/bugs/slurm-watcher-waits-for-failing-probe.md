# The watcher of the batch host repeated a refused probe forever

## Found by

Tester of the command fixes.

## Symptom

If `MaxStepCount` allowed no further step, `srun respare agent` did not return after the job had succeeded.

## Cause

`watch_batch_host` interpreted every failed probe as a crash of the batch host.

## Fix

After a failed probe, the watcher probes its own node. If that fails too, it checks the allocation once more and exits.

## Cost

One more step per failed probe. Where Slurm refuses further steps, an allocation is released only if Slurm has already
removed its crashed batch host.

## Test

The case `slurm-watcher-waits-for-failing-probe`.
