# An interrupted `respare verify` left `$TMPDIR/.respare-undo-JOB`

## Found by

A tester of an earlier fix.

## Symptom and cause

The copies of the run's temporary files stayed. Only a job that ends by itself removed its undo log, and `verify` kills its run.

## Fix

After each run, and after an interruption, `verify` removes the logs of the jobs that have claimed its output directories.

## Cost

None known.

## Test

Case `interrupted-verify-leaves-undo-log`.
