# A stalled reader loses stderr beyond the temporary file

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

As [before the fix](stalled-reader-loses-stderr.md), if `$TMPDIR` is a tmpfs or the file is full.

## Cause

The text has nowhere to wait.

## Fix

Open. A stalled reader cannot be told from a pipe to a dead host, for which the ranks must not wait, and no finite space holds the text of an unbounded stall.

## Test

The case `stalled-reader-loses-stderr-without-disk`, which is expected to fail.
