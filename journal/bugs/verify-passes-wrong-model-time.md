# Verify passes wrong model time

## Found by

Tester of upgrades and verify.

## Symptom

A deterministic program prints "time = 36727.464749 s" for its model time, and elsewhere the same words for a measured
time. Only the restores change the model time.

Expected: status 1. Got: status 0, although the report shows expected 36727.464749, got 12699.548238, under "differ here
between plain runs too", which is false for that line.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/verify/src/compare/text.rs, is_varying_elsewhere removes the field, and compare_texts then files the difference
under `varying`.

## Fix

A variation in another line excuses only a number with few digits. See [the design](../guessed-verdicts-design.md).

## Cost

Some verdicts that were `equal` are now `inconclusive`.

## Test

Case `verify-passes-wrong-model-time`.
