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

Open. The finder proposes: Start a table only at CERTAIN_RESOURCE_WORDS. TIME_WORDS has no word boundaries either
("section", "update") and includes "speed", "wall" and "/s", so varying results with such labels count as timings
(inferred).

## Test

None yet.
