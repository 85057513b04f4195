# Verify takes result after colon for date

## Found by

Tester of upgrades and verify.

## Symptom

The result is printed after an integer and a colon, as in "step 19: 13.970005877" or "rank 0: 1.25". It differs between
plain runs, and a restore changes it grossly.

Expected: status 1. Got: the line is ignored as a date, "Logs: equal", "OK", status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/verify/src/compare/line.rs, DATE: `\d+(?::\x20?\d+){1,2}(?:\.\d+)?` takes "19: 13.970005877" for a time of day, so
can_be_timing_field accepts it without a label.

## Fix

A date needs a strict format. See [the design](../guessed-verdicts-design.md).

## Cost

Some verdicts that were `equal` are now `inconclusive`.

## Test

Case `verify-takes-result-after-colon-for-date`.
