# Full disk discards saved epoch

## Found by

Tester of files.

## Symptom

The disk fills up during the publication of a saved epoch that has a new restart. The program goes on, and truncates
that restart to write the next. The job is interrupted during the outage. The user frees space and runs the next
command.

Expected: the saved restart is published, or kept in `unpublished`; after SIGKILL in the same state the next command
publishes it. Got: `restart` has the version from before that epoch, and no file anywhere has the saved one.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`retire_job` in crates/node/publisher/src/claim.rs only warns if `complete_publication` fails. `retire_staging` then
removes `plans/` and `sealed/`, and keeps only the working copies, which are from after the epoch.

## Fix

Open. The finder proposes: While a saved epoch is incomplete, keep its plans and sealed files, so that the next command
completes it as after a kill. The end of `--unrecoverable-timeout` takes the same path, and by the code so does SIGTERM
at a time limit.

## Test

Case `full-disk-discards-saved-epoch`, which is expected to fail.
