# Losing the first of two seeds refuses the job

## Found by

Journal; reproduced by a tester.

## Symptom

Without a shared file system, status 2 although enough nodes are up.

## Cause

Of two halves of the seeds, only the one with the first seed may start the job.

## Fix

Open. The second seed cannot tell a dead first seed from a partition, so letting it start would let the job run twice.
Three seeds avoid that.

## Cost

None.

## Test

The case `first-of-two-seeds-down-refuses-job`, which is expected to fail.
