# `respare verify` accepts a wrong result with the label of a resource

## Found by

The list of known issues; reproduced by a developer.

## Symptom

`verify` passes, and lists, a wrongly restored value with the label `Memory usage`, if it varies between plain runs or with
`--trust-labels`.

## Cause

Only the label distinguishes a result from a measurement.

## Fix

No fix is possible: a correct program that prints its memory usage gives the same outputs. `--strict` compares such numbers too.

## Test

Case `verify-accepts-result-with-timing-label`, which is expected to fail.
