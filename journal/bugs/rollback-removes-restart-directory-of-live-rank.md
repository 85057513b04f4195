# A rollback removes the restart directory of a live rank

## Found by

A tester.

## Symptom

A surviving rank that writes its restart files during a rollback gets `ENOENT`, and prints its error. The job recovers,
and its result is right.

## Cause

`Worker::inherit_ranks` drops the directory before `kill_replaced_processes` runs.

## Fix

The rank's process owns the directory, like its lent buffer, until it has answered, has rolled back or is gone.

## Test

The case `rollback-removes-restart-directory-of-live-rank`.
