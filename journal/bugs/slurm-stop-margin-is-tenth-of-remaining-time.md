# The stop margin shrank for later commands

## Found by

Tester of the operator's tools.

## Symptom

It was a tenth of the remaining time.

## Cause

The job's start was not queried.

## Fix

It is a tenth of the time from the start to the end of the job.

## Cost

None.

## Test

The case `slurm-stop-margin-is-tenth-of-remaining-time`.
