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

Open. The finder proposes: truncate and rewrite such a file in place, or refuse its first write. scratch/restore.rs,
create_named, replaces a file by a rename too.

## Test

Case `rollback-of-other-users-temporary-file-ends-job`, which is expected to fail.
