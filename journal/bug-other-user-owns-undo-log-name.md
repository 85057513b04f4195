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

Open. The finder proposes: derive each directory's name from the job's secret, its root and the host. By the code,
preload/staging/src/writes/append_log.rs opens $TMPDIR/.respare-undo-JOB/links/KEY without any check of the owner, and
writes copies of appended bytes to it (not run).

## Test

Case `other-user-owns-undo-log-name`, which is expected to fail.
