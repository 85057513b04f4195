# Verify without staging ignores removed input

## Found by

Tester of fixes.

## Symptom

verify-ignores-removed-input with --no-stage-relative-paths: a remainder where the two fixes meet.

Expected: Status 1 and the name. Got 'OK: the program restores exactly', for the wrong removed input and for the wrong
empty directory.

Frequency: 4 of 4; control 0 of 1. The case exits 0 on 4d09dfa5 and 1c3bbe16, where the runs change the real launch
directory, so that a later run's unlink or mkdir should fail by accident..

## Cause

verify/src/launch_copy.rs, move_changed_entries: a missing entry is only copied again, and a new directory is deleted,
so compare/entries.rs sees neither, nor a directory's mode.

## Fix

`finish_run` lists the copies that a run has removed, and moves its new directories to the run's output. `list_removals`
merges that list with the tombstones of a staged run.

## Cost

None.

## Test

Case `verify-without-staging-ignores-removed-input`.
