# Next job lists earlier staging directory

## Found by

Tester of files.

## Symptom

`RESTART` links to a second file system. A job that has written there is interrupted, as at a time limit. The next job
lists `RESTART`.

Expected: `restart.1`, as under mpiexec. Got: status 0, and the program also sees the directory `.respare-JOB` of the
first job, which no later job removes.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`remove_remote_stagings` (publisher/src/remote.rs) keeps that directory for the unpublished files. `list_entries`
(staging/src/workspace.rs), `locate_path` and `is_outside_name_staged` hide only `get_anchor_entry_name()`, which has
the current job's id.

## Fix

Listings and lookups hide the `.respare-JOB` of every job (`is_anchor_entry_name`). A directory outside the launch directory is
searched for one when the program opens it through the agent.

## Cost

One more listing per `open` of such a directory. Counted.

## Test

Case `next-job-lists-earlier-staging-directory`.
