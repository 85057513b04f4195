# A disarmed CPU timer is armed by a restore

## Found by

Tester of images.

## Symptom

A program got SIGPROF or SIGVTALRM after a restore, although it had disarmed the timer.

## Cause

A cut replaced a zero remainder by the interval, which is right only for `ITIMER_REAL`.

## Fix

The replacement applies only to `ITIMER_REAL`.

## Cost

None.

## Test

Case `disarmed-cpu-itimer-rearmed`.
