# A one-node Slurm job merged real-time signals

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

Of 16 signals that `scancel` sent while the task of `respare-signals` had no CPU, the rank got 2.

## Cause

A signal stream of tokio reports only that at least one has arrived.

## Fix

`watch_signals` counts real-time signals in the handler. Cost: one more handler for each; not measured.

## Test

The case `slurm-real-time-signals-merge`.
