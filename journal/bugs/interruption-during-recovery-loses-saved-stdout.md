# An interruption during a recovery lost the stdout of a saved epoch

## Found by

A tester, whose script was lost; the case was written anew.

## Symptom

A worker died while a saved epoch was published, and `respare run` got SIGINT or SIGHUP during the recovery. All 2,000 files of the
epoch appeared, and the logs had none of its 2,000 lines.

## Cause

Any process can publish an epoch's files from its plans, but the stdout was only in the workers' memory. The dead worker's was in no
process until its shard was rebuilt. A survivor drops its record when the next generation starts, so it saved no unpublished log either.

## Fix

If an epoch has plans, each worker with stdout also writes that to `plans/stdout-EPOCH-WORKER` before the epoch can be saved, and
removes the file once its logs have the text. Whoever completes the plans then completes `stdout/rank-N.log`. This also covers the loss
of more nodes than the parity count.

`last-saved-stdout.md` extends this to the merged stdout, and to epochs without file changes.

## Cost

In an epoch that changes files, a worker writes its stdout twice, with one more sync before the commit; not measured.

## Test

The case `interruption-during-recovery-loses-saved-stdout`.
