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

Open. The finder proposes: Honour `outdated_output` only while its job runs, or if the marker KEY.outdated exists. In
is_input_newer, `written_at` is the minimum of both times, so a file that is restored after a changed input loses too
(inferred).

## Test

Case `continue-ignores-restored-output`, which is expected to fail.
