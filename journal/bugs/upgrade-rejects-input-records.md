# Upgrade rejects input records

## Found by

Tester of upgrades and verify.

## Symptom

A job of 64bc346 with --output-directory has replaced, appended to or removed an input, as a chain does with its
restart. The next job, of this build, has --continue.

Expected: the chain continues. Got: status 1 at the first call with that name: ".respare/inputs/KEY was changed from
outside the job: expected the record of an input". Every later job fails too, and the message names no remedy.

Frequency on 4d09dfa5: 3 of 3 with the old build, 1 of 1 with the archive; control 0 of 3.

## Cause

node/publisher/src/hidden_inputs.rs, InputRecord::parse requires 4 fields. 64bc346 wrote "INPUT_REVISION" or
"INPUT_REVISION/OUTDATED_REVISION". tools/cli/tests/compatibility.rs has no fixture of that release.

## Fix

The parser accepts both old forms, without a hash or identities. The next job that changes the name stores the present
form, with the hash.

## Cost

None.

## Test

Case `upgrade-rejects-input-records`.
