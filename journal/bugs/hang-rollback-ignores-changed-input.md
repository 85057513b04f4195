# The rollback for a long MPI call ends a job whose input has changed

## Found by

A review of the code.

## Symptom

An open input changes after the saved epoch. All ranks then wait in MPI for over 15 failure timeouts, in a call that would return.
The job rolls back without any fault, and the restore ends it because of the input.

## Cause

`finish_hang_round` (supervisor/src/hang/mod.rs) did not check the files that the saved images refer to, as the remedies for late cuts do.

## Fix

Each worker's answer in a hang's round names a changed file. The job then warns, and rolls back only at `--unrecoverable-timeout`, or
at `--step-timeout`. The cost: a real hang after such a change lasts that long, even if the restore would have succeeded.

## Test

The case `hang-rollback-ignores-changed-input`.
