# An orphaned allocation stayed until its time limit

## Found by

Tester of Slurm and real programs.

## Symptom

The Slurm job kept its nodes after the program had ended.

## Cause

Only the leader checked, once, whether Slurm had removed the batch host.

## Fix

One agent whose exit the launcher has not acknowledged becomes `respare release-allocation`. That waits until the batch
host starts a task, or until Slurm has removed it and no agent is alive.

## Cost

One process queries Slurm every 3 s meanwhile.

## Test

The case `slurm-allocation-not-released-after-batch-host-crash`.
