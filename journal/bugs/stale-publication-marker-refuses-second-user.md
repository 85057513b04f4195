# Stale publication marker refuses second user

## Found by

Tester of fixes.

## Symptom

The first user's job is killed during a publication. That user removes JOB_DIRECTORY/.respare, which is the advice of
"cannot complete the publication that an earlier job has begun" (cli/src/job_directory.rs), and runs a further job,
which succeeds.

Expected: the second user's job starts. Got: status 2 for every job of every other user there, also after the owner's
further run. `.respare` is sticky, so they cannot remove the marker. Only the owner's removal of the whole job directory
ends it.

Frequency: 3 of 3; control 0 of 1; 4d09dfa5 and 1c3bbe16 pass..

## Cause

a178d7e5. `NAME.publishing` is removed only by `apply_plans` and `retire_job`. The owner's next command skips a job
directory without `.respare` (`list_job_directories`). By the code, an epoch that `abandon_relocated_epoch` gives up
leaves the marker too.

## Fix

Once a command has completed its user's killed publications, it removes the markers of that user's dead jobs, whatever
has left them.

## Cost

None.

## Test

Case `stale-publication-marker-refuses-second-user`.
