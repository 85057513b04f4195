# An equal update of a locked counter is lost

## Found by

A developer, while writing the case `locked-counter-of-two-writers-ends-job`.

## Symptom

The program and then another process raise a counter from 5 under `flock`, in one epoch. It ended at 6 instead of 7,
with status 0.

## Cause

Both read 5, since the release of a lock publishes nothing. The publisher accepts another process's equal file, for jobs
that fill one cache.

## Fix

If the program has read a file of up to 4 KiB and then discards it, the agent records its checksum. A seal that finds
the program's new content already published by another process, and that differs from the old content, rolls back. That
is right for a cache too. Two jobs that keep writing one constant content are not affected.

Left: a larger or a new file, a read on another worker or in an earlier epoch, and an update between the seal and its
publication.

## Cost

Counted: one read and one marker per such rewrite, and one lookup at the seal of a small file that keeps its length.

## Test

Case `equal-update-of-locked-counter-is-lost`.
