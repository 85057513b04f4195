# A one-node job had no default stop margin

## Found by

Tester of the operator's tools.

## Symptom

The stop flag was never set before the time limit.

## Cause

The local launcher watched the limit only with a stop option.

## Fix

It watches unless the margin is zero, which `verify` sets.

## Cost

None.

## Test

The case `slurm-one-node-job-has-no-default-stop-margin`.
