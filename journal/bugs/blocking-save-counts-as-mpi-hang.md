# A long blocking save counted as a hang

## Found by

Tester of the data plane.

## Symptom

A save of over 15 failure timeouts caused rollbacks, and then status 1.

## Cause

A cut inside a wait left the waiting flag set.

## Fix

A cut counts as work in `WaitState`, except where it waits for other ranks. Work pauses the count of waiting time.
Resetting it was tried first, and hid every deadlock in a job with frequent epochs.

## Cost

Not measured.

## Test

The case `blocking-save-counts-as-mpi-hang`.
