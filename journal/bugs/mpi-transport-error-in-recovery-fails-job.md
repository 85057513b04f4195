# An abort of MPI during a restore ended the job

## Found by

Tester of the control plane.

## Symptom

A link outage of 1 s during a recovery ended the job with "called MPI_Abort".

## Cause

An abort or an exit counted as the program's, even if the rank had not resumed.

## Fix

Such a failure is `RankFailureKind::NotResumed`, and rolls back like a crash. From the third crash on, a spare replaces
the node of the rank that failed first, at most twice per saved step.

## Cost

A program that always fails in its restore is restarted up to 6 times before the job ends.

## Test

The case `mpi-transport-error-in-recovery-fails-job`.
