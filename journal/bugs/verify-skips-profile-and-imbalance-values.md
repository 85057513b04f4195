# `verify` skipped results by their labels

## Found by

Tester of the operator's tools.

## Symptom

A wrong "temperature profile" passed.

## Cause

Words such as "profile" and "imbalance" excused a number on which all plain runs agree.

## Fix

Only unambiguous labels do so now.

## Cost

A timing with an ambiguous label, on which all plain runs agree, needs `--ignore-lines`.

## Test

The case `verify-skips-profile-and-imbalance-values`.
