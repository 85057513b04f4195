# Continue ignores input over file with old time

## Found by

Tester of upgrades and verify.

## Symptom

A job of this build publishes a file whose modification time precedes the chain, as `cp -p`, `mv` of an input or `tar x`
give. The user later delivers an input of that name: an older one with its time, or a new one followed by `cp -a` of the
experiment.

Expected: the next job reads the delivered input. Got: it reads the stale published file, with status 0 and no warning.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/hidden_inputs.rs, is_input_newer compares `since` with the published file's modification time, so it
takes that file for one of release 0.3.0 and uses the last arm, which compares times.

## Fix

A fingerprint shows that a job with records has published the name. See [the design](../guessed-verdicts-design.md).

## Cost

One read of the fingerprints for a name that has both an input and an old published file.

## Test

Case `continue-ignores-input-over-file-with-old-time`.
