# `stop` and `status --watch` hid missed answers

## Found by

Tester of the operator's tools.

## Symptom

Both exited with 0.

## Cause

Any error was taken for the job's end.

## Fix

They ask again for 30 s, unless the job's directory shows that it has ended or has no agent, and then fail.

## Cost

None.

## Test

The case `stop-reports-undelivered-request`.
