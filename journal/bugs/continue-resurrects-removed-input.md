# A removed input returned in the next job

## Found by

Tester of the operator's tools.

## Symptom

A job with `--continue` saw an input that its predecessor had removed or renamed.

## Cause

Tombstones were deleted with the staging directory.

## Fix

At a job's end they move to `.respare/inputs`, where each holds for the recorded revision of the input. An input link is
hidden by any published directory of its name.

## Cost

One link per removed input in `DIR/.respare/inputs`.

## Test

The case `continue-resurrects-removed-input`.
