# A stale communicator id fails a correct job

## Found by

Tester of the command fixes.

## Symptom

Under regions, a job ended with a message "in flight" after an attribute's callback had freed a communicator. The fix of
`regions-miss-crossing-messages` had introduced that.

## Cause

A nested `MPI_Comm_free` was not recorded, so a later communicator with the same handle had another id on that rank.

## Fix

Nested frees are recorded too.

## Cost

None.

## Test

Case `stale-communicator-id-fails-job`.
