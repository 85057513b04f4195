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

Any fix must give up a promise. Take two groups, each with one seed and enough nodes. In run 1 the first group is down, in run 2 the
second, and in run 3 both are up and partitioned. A group gets the same answers in run 3 as when the other is down, since a
firewall can refuse connections too. If the job starts in runs 1 and 2, it therefore runs twice in run 3.

## Cost

None.

## Test

The case `first-of-two-seeds-down-refuses-job`, which is expected to fail.
