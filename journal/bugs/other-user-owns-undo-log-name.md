# Other user owns undo log name

## Found by

Tester of outside interfaces and permissions.

## Symptom

the job's undo log is named .respare-undo-JOB in every temporary directory of every host. Another user lists one of
them, and creates that name in a second one before the program's first write there.

Expected: the job is not affected. Got: the program's open of a new file in that directory fails with EIO, no message
names the cause, and the job ends with status 1.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/staging/src/undo_log.rs, UndoLog::new and create_log_directory: the name is predictable, and another owner is an
error.

## Fix

The log in a directory takes the first of `.respare-undo-JOB`, `.respare-undo-JOB-1` and so on that no other user owns. A rollback
and the job's end search for all of them, since that user can release a name. The preloaded library uses no links in another
user's directory.

A name derived from the job's secret was rejected: hosts that share a directory must agree on it, so a user could still read it on
one host and take it on another.

## Cost

One `lstat` per use of an undo entry, one listing of each temporary directory per launch of a rank, and two system calls per
logged write to a temporary file. Counted.

## Test

Case `other-user-owns-undo-log-name`.
