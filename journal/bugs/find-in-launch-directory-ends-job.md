# Find in launch directory ends job

## Found by

Tester of files.

## Symptom

While the job runs, the user runs `find . -name 'history.*.txt' -exec gzip {} +` in the launch directory.

Expected: status 0 with all three history files, as under mpiexec. Got: status 1, "this unpublished version of
"history.3.txt" is missing", and no history file is published.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

Working copies have the program's file names below `.respare` in the launch directory (`Workspace::get_staged_path`),
and `report_vanished_copy` in crates/node/staging/src/vanished_copies.rs ends the job although the saved epoch is
intact.

## Fix

A vanished working copy fails the round as a crash, so the job rolls back and writes the file again. See [the
design](../outside-edits-design.md).

## Cost

The work since the last saved epoch.

## Test

Case `find-in-launch-directory-ends-job`.
