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

Open. The finder proposes: Roll back when a working copy has vanished, or give working copies names that no pattern of
the user matches. The empty entries of `view-W/` have the program's names too.

## Test

Case `find-in-launch-directory-ends-job`, which is expected to fail.
