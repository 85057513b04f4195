# Two jobs could both create one name exclusively

## Found by

Tester of open leads.

## Symptom

Two jobs claimed the same ensemble member with `mkdir` or `O_EXCL`.

## Cause

Existence was tested only in the job's own view.

## Fix

A job announces the creation with a marker, and then looks into the staging directories of the other running jobs
(`other_jobs.rs`). A shared table of reservations would need a release at each removal, rollback and kill. After
`EEXIST` for a directory, the job sees it as an empty one, so that `mkdir -p` works. Open: Jobs of different users or
launch directories, jobs with --output-directory, and other processes see an exclusively created name only once it is
published.

## Cost

About five more file server operations for each exclusive creation, and more for each other job directory; not measured.

## Test

Case `exclusive-create-not-exclusive-between-jobs`.
