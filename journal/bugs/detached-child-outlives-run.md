# A detached child outlived a killed `respare run`

## Found by

Journal; reproduced by a tester.

## Symptom

A child with its own session kept running.

## Cause

The cleanup process killed only process groups.

## Fix

It also kills the processes that have the variable `RESPARE_LAUNCH` of its launch.

Left: A detached child that clears its environment, or one of `respare agent`, survives.

## Cost

None.

## Test

The case `detached-child-outlives-run`.
