# `--on-finish` inherits a raised limit on open files

## Found by

Tester of the operator's tools.

## Symptom

The command, and any job that it submits, had the hard limit as its soft one.

## Cause

The launcher and the agents raise their own limit.

## Fix

The user's commands get the limit with which the process has started.

## Cost

None.

## Test

Case `on-finish-inherits-raised-descriptor-limit`.
