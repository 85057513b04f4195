# A resumed rank read the initial version of its history

## Found by

Tester of the file fixes.

## Symptom

Record numbers started at 0 again, with status 0.

## Cause

An open before `respare_restore` made a working copy from the initial record, which then hid the published
file.

## Fix

Such a copy is marked. A rank that knows that it resumes reads the published file, and its first change gives
the copy that content.

## Cost

One marker per such name.

## Test

The case `resumed-rank-reads-initial-working-copy`.
