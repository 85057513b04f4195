# Rollback splits large temporary hard link

## Found by

Design review, then a tester.

## Symptom

A temporary file has two names before the job, and over an eighth of the free space. A rank appends to one name, and its
node dies.

Expected: 60 lines under both names, or a stop. Got: status 0 and a warning; the other name has 40 lines, of which 20
are from the lost steps.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`apply_history` in staging/src/undo_log/in_place.rs falls back to a restore by name if the file has no saved version.

## Fix

A version without a copy holds the file's revision. If the file has several names and has changed since, the rollback ends the job
and names it. Without a copy, no restore can give the other names the saved content in
general.

## Cost

Such a job stops instead of finishing with a wrong second name, unless [it has only appended](rollback-of-large-temporary-hard-link-ends-job.md).

## Test

Case `rollback-splits-large-temporary-hard-link`, which accepts the stop. The stop is a stopgap, and remains open as
[rollback-of-large-temporary-hard-link-ends-job.md](rollback-of-large-temporary-hard-link-ends-job.md).
