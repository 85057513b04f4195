# The memory budget mixed old and new sizes

## Found by

Tester of the data plane.

## Symptom

Nodes were fenced when state moved between their ranks.

## Cause

The sum had one rank's new size and the others' previous ones.

## Fix

A rank whose sum exceeds the budget waits until all local ranks have reported their sizes.

## Cost

None.

## Test

The case `memory-budget-mixes-old-and-new-rank-sizes`.
