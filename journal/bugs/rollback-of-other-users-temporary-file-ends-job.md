# Rollback of other users temporary file ends job

## Found by

Tester of outside interfaces and permissions.

## Symptom

an ordinary user's program appends to another user's world-writable file in a temporary directory with the sticky bit,
such as a shared usage log in /tmp. One worker is killed.

Expected: the job recovers, and the file has each line once. Got: status 1, "cannot undo the changes listed in
.../.respare-undo-ID: Operation not permitted". The job runs and saves epochs without a warning until that failure.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/staging/src/undo_log/in_place.rs undoes only the user's own files in place, and undo_log.rs then renames a copy
over the file, which the sticky bit forbids (inferred from the message).

## Fix

The kernel grants a lease only to a file's owner, so `has_writer` could not tell whether a lost rank still holds it. For another
user's file on a local file system, `has_job_writer` inspects the job's processes instead, and the rollback is in place. Such a
file gets a version up to an eighth of the free space.

Overwriting it in place from an image was rejected: on another host, that name is another file of that user.

## Cost

Two scans of `/proc` per such file and rollback. Counted.

## Test

Case `rollback-of-other-users-temporary-file-ends-job`.
