# The owner of an absent undo log directory was not checked

## Found by

A review of the code.

## Symptom

By reading: another user who creates `$TMPDIR/.respare-undo-JOB` between a rank's `lstat` and its `open` could lead a record of its write to any file.

## Cause

`format_entry_path` refused another user's directory, but accepted a failed `lstat`.

## Fix

It requires the directory to exist and to be the user's. No cost.

## Test

None for the window between two system calls. `other-user-owns-undo-log-name` covers an existing directory.
