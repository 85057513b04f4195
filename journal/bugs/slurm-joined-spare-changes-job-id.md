# Ranks on a joined spare had another `SLURM_JOB_ID`

## Found by

Tester of the operator's tools.

## Symptom

A repeated wrapper copied an empty result.

## Cause

They inherited the variables of the spare's Slurm job.

## Fix

They get the recorded variables of the first job, and the agent keeps its own.

## Cost

None.

## Test

The case `slurm-joined-spare-changes-job-id`.
