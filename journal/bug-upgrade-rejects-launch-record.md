# Upgrade rejects launch record

## Found by

Tester of upgrades and verify.

## Symptom

A job of 64bc346 has written to a second file system, and is killed during a publication. The next command is of this
build.

Expected: the saved epoch is completed. Got: status 2 for every `run` in that directory: "staging-JOB/launch was changed
from outside the job: expected a launch record: Hit the end of buffer". Its advice removes the saved epoch.

Frequency on 4d09dfa5: 3 of 3 with the old build, 1 of 1 with the shortened record; control 0 of 3.

## Cause

node/publisher/src/launch_record.rs, LaunchRecord::decode_bytes. `unprotected_directories` was added as a required
field; only `umask` is optional. check_original reads the record in complete_last_publication.

## Fix

Open. The finder proposes: Decode the three fields of 64bc346, and the rest if present. `status`, `stop`, `drain`,
`metrics`, `tail` and `--join` print the same false message for a running job of 64bc346, instead of naming the release.
claim.rs, retire_staging reads the record too.

## Test

Case `upgrade-rejects-launch-record`, which is expected to fail.
