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

The decoder reads the three fields of 64bc346, and each later field if bytes remain.

## Cost

None.

## Test

Case `upgrade-rejects-launch-record`, and `decodes_records_with_and_without_umask`.
