# Lock directory of last epoch is merged

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program and another process both create one directory as a lock, in the job's last epoch or between a checkpoint and
its publication. Both succeed.

## Cause

A directory appears only with its epoch. A lock and the common directory of an ensemble cause the same calls, so the
publisher merges them.

## Fix

Open; the publisher now warns, with the name, unless `mkdir -p` has made the call.

Creating the directory before the commit was rejected: it would appear before the files that it announces as a
ready marker, and a killed job would leave one that the next job takes for a held lock. A rollback of the last epoch can
cost a job at its time limit its restart, and a model that stops by its own clock gets no signal that would tell.

## Cost

None.

## Test

Case `lock-directory-of-last-epoch-is-merged`, which is expected to fail.
