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

Open. The finder proposes: Require two-digit minutes and seconds below 60, and allow the blank only as padding of one
digit in H:M:S. NUMBER likewise merges the CSV fields "17,123.456".

## Test

Case `verify-takes-result-after-colon-for-date`, which is expected to fail.
