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

After an outage error, the job's end keeps the staging directory, and the next command completes it as after a kill. See
[saved-output-files-design.md](../saved-output-files-design.md).

## Cost

The space stays used until the next command, which refuses to start while the disk is full.

## Test

The case `full-disk-discards-saved-epoch`.
