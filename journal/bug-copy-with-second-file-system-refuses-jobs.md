# Copy with second file system refuses jobs

## Found by

Tester of upgrades and verify.

## Symptom

A job that writes to a second file system is killed during a publication. Its directory is moved to another file system,
or copied with `cp -a`, `rsync -a` or `tar`.

Expected: the next command warns and runs, as it does after a rename. Got: status 2 for every `run` there: "cannot
complete the publication ... is a copy of" a path that no longer exists.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/claim.rs, complete_last_publication calls check_original before abandon_relocated_epoch can decide.

## Fix

Open. The finder proposes: Abandon the epoch with the warning. With --output-directory, the message
(tools/cli/src/job_directory.rs, complete_killed_publications) advises removing DIR/.respare, which also holds the
records of consumed inputs; name only the staging directory.

## Test

Case `copy-with-second-file-system-refuses-jobs`, which is expected to fail.
