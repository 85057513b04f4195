# Continue ignores restored output

## Found by

Tester of upgrades and verify.

## Symptom

In a chain with --continue, the user tries a new input, and then restores the earlier published restart from a backup
with `cp -p` (or any tool that keeps its time).

Expected: the next job reads the restored file. Got: it reads the input that the previous job has already consumed,
overwrites the restored file, and exits with 0 without a warning.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/hidden_inputs.rs, is_outdated_output: the restored file has the length and time of the record's
`outdated_output`, although the job that wrote the record has replaced that file.

## Fix

`outdated_output` counts only with the marker of the running job or of an ended one. A record of 64bc346, which has no
markers, counts as before. See [the design](../guessed-verdicts-design.md).

## Cost

Up to two lookups per such name.

## Test

Case `continue-ignores-restored-output`.
