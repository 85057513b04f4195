# A log that is compressed before its publication ends the job

## Found by

The developer of [the fix for renamed logs](bug-log-moved-before-publication-ends-job.md).

## Symptom

The job ends with status 1.

## Cause

The saved patch has no file to apply to.

## Fix

Open, and not attempted. It needs a new file with only the appended bytes, and then a rollback, since the working copy has the
old offsets.

## Cost

None.

## Test

The case `log-compressed-before-publication-ends-job`, which is expected to fail.
