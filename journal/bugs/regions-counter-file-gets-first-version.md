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

No version is right for both a counter and a parameter; see [the earlier analysis](resumed-rank-confuses-counter-and-parameter.md). The read now
stops the job after one rewrite too, and names the file. The first seal with such a change warns once. A removed input keeps its first version, and so does one that only the
initialization has changed.

## Cost

A program that reads a parameter after `respare_restore`, and rewrites that file once, no longer survives a later failure. It must read the file earlier.

## Test

Case `regions-counter-file-gets-first-version`. `resumed-rank-tells-inputs-from-histories` now reads its rewritten inputs before `respare_restore`.
