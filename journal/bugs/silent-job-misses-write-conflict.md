# A silent job missed a write conflict

## Found by

Review of the code; reproduced by a developer.

## Symptom

A job was suspended in a publication, and another process appended to one of its files. A second command took the job for killed,
and completed the epoch. The job continued, and ended with status 0 without its line.

## Cause

A late publication only warns of a conflict, and records the epoch as published. A fenced agent reaches the same code through
`complete_orphaned_publication`. No test of liveness is exact.

## Fix

The late publication stores the conflict in the marker `late-conflict`. Worker 0 reads it after each epoch with files, and fails
with that message, as its own publication would have. An agent that a signal ends applies only committed plans, and already fails
at a conflict.

## Cost

One lookup per epoch with files.

## Test

The case `silent-job-misses-write-conflict`. It replaces the lock file in place of a mount with host-local locks.
