# Explicit regions keep wrappers temporary removal

## Found by

Design review, then a tester.

## Symptom

With `--snapshot regions`, a wrapper tests for and removes a temporary file of 5 bytes that an earlier job has left. A
worker dies, and the wrappers start again because of that change.

Expected: the wrapper finds the file again, or the job stops. Got: it takes the branch of a cold start, and the status
is 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`record_change` in staging/src/temporary.rs adds an undo entry for an existing file only if `is_imaged ||
may_use_images`, and `--snapshot regions` sets neither (inferred).

## Fix

Open. The finder proposes: Add the entry for a wrapper's change before the first checkpoint call in every mode.
`find_history` has the same condition.

## Test

Case `explicit-regions-keep-wrappers-temporary-removal`, which is expected to fail.
