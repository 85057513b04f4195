# The end of another job removed a rank's working directory

## Found by

Tester of the file fixes.

## Symptom

Two jobs ran `mkdir -p out`, and the second entered it. After the first had ended, each creation there gave `ENOENT`.

## Cause

The agent removed the empty working copy of another job's directory once that job no longer staged it, although a
process held it.

## Fix

The part of a8164f3 that caused it is undone; no release had it. That reopens
`exclusive-create-not-exclusive-between-jobs.md`.

## Cost

The reopened bug.

## Test

Case `other-job-removes-working-directory`.
