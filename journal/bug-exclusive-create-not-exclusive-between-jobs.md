# Two jobs can both create one name exclusively

## Found by

Tester of open leads.

## Symptom

Two jobs claimed the same ensemble member with `mkdir` or `O_EXCL`.

## Cause

Existence was tested only in the job's own view.

## Fix

Open. One attempt (a8164f3) was undone. A job announced each exclusive creation with a marker, looked into the staging
directories of the other running jobs, and answered `EEXIST` for their unpublished names. That broke plain `cp`, `ln -s`
and `mkdir -p` in two jobs, which is worse than this bug: see `bug-other-job-hides-existing-file.md` and
`bug-other-job-removes-working-directory.md`.

A name that gives `EEXIST` must also be visible to `stat` and `open`, although the other job can still roll it back. A
shared table of reservations has the same problem, and needs a release at each removal, rollback and kill.

## Cost

None.

## Test

Case `exclusive-create-not-exclusive-between-jobs`, which is expected to fail.
