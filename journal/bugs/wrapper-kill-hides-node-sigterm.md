# A wrapper's `kill 0` hid the shutdown of its host

## Found by

A tester.

## Symptom

The job succeeded after 52 of 500 steps.

## Cause

The agent remembered only the sender of its last SIGTERM.

## Fix

One SIGTERM from outside now counts for good.

A wrapper's signal that is still pending was [another bug](pending-wrapper-kill-hides-node-sigterm.md).

## Cost

None.

## Test

The case `wrapper-kill-hides-node-sigterm`.
