# Releasing one array task cancelled all

## Found by

Tester of Slurm and real programs.

## Symptom

After the loss of one batch host, every task of a job array was cancelled.

## Cause

The last task has the array's id, which selects all tasks in `scancel`.

## Fix

An array task is cancelled as `ArrayJobId_ArrayTaskId`. All components of a heterogeneous job depend on one script, so
cancelling them together is right.

## Cost

None.

## Test

The case `slurm-orphan-release-cancels-whole-job-array`.
