# `MPI_Abort` on a duplicate communicator causes rollbacks

## Found by

Tester of recent fixes.

## Symptom

With MPICH, the job rolled back four times, and then named the wrong rank.

## Cause

A regression of the fix for `reset-mpi-connection-ends-job`. MPICH makes the communicator's other members call `exit`,
and their crashes took precedence over the abort.

## Fix

A failure inside MPI is reported 2 s late, so the program's own failure ends the job first. Exit handlers that run for
longer still cause the rollbacks, and then the right status.

## Cost

The rollback after a transport error begins 2 s late.

## Test

Case `abort-on-duplicated-communicator-rolls-back`.
