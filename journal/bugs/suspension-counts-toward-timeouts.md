# A suspension counted toward two timeouts

## Found by

Tester of open leads.

## Symptom

After SIGCONT the job ended with "no image can be saved", or a finalized rank was killed.

## Cause

Both ages were measured in wall time.

## Fix

They use `Worker::get_run_time`, which advances by bounded ticks.

## Cost

None.

## Test

The case `suspension-counts-toward-timeouts`.
