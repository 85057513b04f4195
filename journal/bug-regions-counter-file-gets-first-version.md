# Regions counter file gets first version

## Found by

Tester of wrappers and APIs.

## Symptom

with regions, a model reads its output counter from a file after `respare_restore`, and rewrites that file with each
output. A worker dies after exactly one rewrite.

Expected: both history files, or the stop with status 2 that two rewrites give. Got: status 0; the second output has
replaced the first one, `history.5`, and `history.6` is missing.

Frequency on 4d09dfa5: 3 of 3; control 0 of 1.

## Cause

`staging/src/initialization/job_changes.rs` `is_rewritten_once` gives the repeated read the first version, without a
message.

## Fix

Open. The finder proposes: stop after one rewrite too, if the program has read the file after it asked for its saved
state; a parameter can be read before that. At least warn at the epoch that publishes the rewrite.

## Test

Case `regions-counter-file-gets-first-version`, which is expected to fail.
