# Another job's unpublished file could be neither created nor read

## Found by

Tester of the file fixes.

## Symptom

Two jobs in one launch directory ran `cp input grid`. The second got `EEXIST`, and then `ENOENT` when it read `grid`.

## Cause

Exclusive creation saw the other job's staging directory, but `stat` and `open` did not.

## Fix

The part of a8164f3 that caused it is undone; no release had it. That reopens
`exclusive-create-not-exclusive-between-jobs.md`.

## Cost

The reopened bug.

## Test

Case `other-job-hides-existing-file`.
