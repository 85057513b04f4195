# Recreated working directory ends job during publication

## Found by

Tester of fixes.

## Symptom

each cycle runs `mkdir work; chdir work; ...; chdir ..; rm -r work`. Cycle 2 enters its new `work` while the epoch of
cycle 1 is being published, and makes a relative call while its own epoch is being published.

Expected: status 0. Got: status 1, "work was changed from outside the job: it is a rank's working directory, and another
directory has taken its name".

Frequency: 4 of 4 (variant `removed`); control 0 of 1.

## Cause

`PublishingLock::record_working_directory` overwrites the marker, which cycle 2 has reset to `unpublished`, with the id
of cycle 1's directory. The next publication removes that directory and creates the new one, but records the new id only
after its last step. In between, `find_renamed_base` (staging/moved_working_directories.rs) takes the job's own change
for the user's.

## Fix

The change that caused it is undone; see
[working-directory-misses-user-rename.md](working-directory-misses-user-rename.md).

## Cost

`working-directory-misses-user-rename` is open again.

## Test

Case `recreated-working-directory-ends-job-during-publication`.
