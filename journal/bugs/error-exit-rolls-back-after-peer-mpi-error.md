# A peer's transport error turns an error exit into rollbacks

## Found by

Tester of recent fixes.

## Symptom

With Open MPI 5 over TCP, one rank's `exit(7)` was rolled back four times.

## Cause

A regression of the fix for `reset-mpi-connection-ends-job`. The transport errors of its peers were crashes, which take
precedence.

## Fix

As for `abort-on-duplicated-communicator-rolls-back`.

## Cost

No further cost.

## Test

Case `error-exit-rolls-back-after-peer-mpi-error`.
