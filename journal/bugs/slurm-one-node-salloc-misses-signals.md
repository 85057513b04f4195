# A one-node job under `salloc` gets no signal from Slurm

## Found by

Tester of the operator's tools.

## Symptom

`scancel --signal=USR1` reaches no rank. After a plain `scancel`, the ranks got no SIGTERM and wrote no restart (seen
once).

## Cause

`respare run` starts the step `respare-signals` only in a batch script.

## Fix

The step starts in every one-node allocation outside a step, on the job's node list. Its task can run on another host
than `respare run`, and then ends only with its stdin.

## Cost

None.

## Test

Case `slurm-one-node-salloc-misses-signals`.
