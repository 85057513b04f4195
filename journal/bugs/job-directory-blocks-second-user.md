# One user's `.respare` blocked another user

## Found by

Tester of open leads.

## Symptom

Status 2 in a group-writable directory.

## Cause

`.respare` had the first user's umask.

## Fix

In a shared directory it gets the mode and group of that directory, and the sticky bit. Job directories have mode 700.

## Cost

Other users cannot read a job directory's logs.

## Test

The case `job-directory-blocks-second-user`.
