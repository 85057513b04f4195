# Verify takes temperature profile for timing table

## Found by

Tester of upgrades and verify.

## Symptom

A result is printed within 8 lines below "temperature profile". It differs between plain runs, and a restore changes it
grossly.

Expected: status 1. Got: the lines are ignored as timings, "Logs: equal", "OK", status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/verify/src/compare/text.rs, Variation::new starts a table at every constant line for which mentions_resources
holds. RESOURCE_WORDS has "profil", "imbalance", "performance" and "clock", and each varying line extends the table.

## Fix

A table needs a heading that names a measured time or memory, and labels are whole words. See [the
design](../guessed-verdicts-design.md).

## Cost

Some verdicts that were `equal` are now `inconclusive`.

## Test

Case `verify-takes-temperature-profile-for-timing-table`.
