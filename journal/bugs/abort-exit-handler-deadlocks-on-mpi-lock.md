# An exit handler deadlocks after `MPI_Abort`

## Found by

Tester of the core fixes.

## Symptom

An exit handler that joins a thread which calls MPI hung the job. The fix of `mpich-abort-skips-exit-handlers` had
introduced that.

## Cause

The handlers ran while the aborting thread held the lock of the wrappers.

## Fix

`MPI_Abort` runs without the lock, like a blocking collective.

## Cost

None.

## Test

Case `abort-exit-handler-deadlocks-on-mpi-lock`.
