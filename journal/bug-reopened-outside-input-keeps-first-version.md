# Reopened outside input keeps first version

## Found by

Design review, then a tester.

## Symptom

With regions, a wrapper without an image opens a file outside the launch directory, and reads it after its program. The
user edits it in place, and a worker dies.

Expected: the edit, as without the failure, or a stop. Got: the old content and status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`find_first_version` in staging/src/initialization/outside_inputs.rs hands out a copy, and nothing moves the descriptor
back.

## Fix

Open. The finder proposes: At the first checkpoint call, move such descriptors to the current file, or stop if a process
still holds one.

## Test

Case `reopened-outside-input-keeps-first-version`, which is expected to fail.
