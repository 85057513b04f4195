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

Open. The finder proposes: Hide every name of the form `.respare-JOB`, as `.respare` is hidden for all jobs. By the
code, a job beside a running one sees that job's directory too, and its `tar`, `mv` or `rm -r` reaches the other job's
unpublished files (O14).

## Test

Case `next-job-lists-earlier-staging-directory`, which is expected to fail.
