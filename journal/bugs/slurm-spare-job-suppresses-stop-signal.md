# A spare job's stop signal suppressed the main job's

## Found by

Tester of the operator's tools.

## Symptom

No restart at the time limit.

## Cause

All stop signals were one request.

## Fix

The main job and the jobs of spares make distinct requests.

## Cost

None.

## Test

The case `slurm-spare-job-suppresses-stop-signal`.
