# Slow mpi call timeout reset ends job

## Found by

Design review, then a tester.

## Symptom

One MPI call takes 1.4 times the first hang timeout, and lies over 4 doubled timeouts behind the saved epoch. With
default options that is a call of 42 s, over 240 s after an epoch. The case scales by `--failure-timeout 100ms`, and
waits in `MPI_Recv` for a sleeping thread.

Expected: one rollback, and success under the doubled timeout, as with an early call. Got: five hangs at the first
timeout, and status 1 "after 4 restarts without a newly saved step".

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

`observe_waiting` in supervisor/src/hang/mod.rs resets `hang_count` after 4 timeouts of progress, although that progress
only repeats lost work.

## Fix

The timeout never decreases, and a series of hangs ends only with an epoch that follows four timeouts of progress.
See [the design](../hang-timers-design.md).

## Cost

After two hangs, later ones are detected after 60 failure timeouts instead of 15.

## Test

Case `slow-mpi-call-timeout-reset-ends-job`.

At a load of 120 the case once ended with a set-up error, since its call had not counted as a hang. By inference, the detector was late by more than the call's margin of 0.6 s.
