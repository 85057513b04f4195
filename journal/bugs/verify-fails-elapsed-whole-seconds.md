# `verify` failed on an elapsed time in whole seconds

## Found by

Tester of the command fixes.

## Symptom

A correct program that prints "Elapsed time: 2 seconds" got status 1.

## Cause

An elapsed time on which the plain runs agree was skipped only if it was zero or had a decimal point.

## Fix

`--trust-labels` accepts an elapsed time of at most 3 digits, with or without a decimal point.

## Cost

By default the verdict is inconclusive, since a wrong result can have that label too; see verify.md.

## Test

The case `verify-fails-elapsed-whole-seconds`.
