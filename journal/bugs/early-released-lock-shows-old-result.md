# The next holder of a short lock reads the old result

## Found by

The developer of [the fix for locks that last until the exit](next-lock-holder-reads-old-result.md).

## Symptom

The program takes a lock, rewrites its result and releases the lock, between two checkpoints. The next holder reads the old
result.

## Cause

That result is published only with the next epoch.

## Fix

Open. Deferring the release of every awaited lock until then was built and run. This case passed, but a program that locks a file
in each step then starved the others: three calls of `flock --wait 8` all timed out, against 3 to 15 ms without the change.
`listing-keeps-released-directory-lock` failed, and `lock-released-with-unpublished-half-of-update` hung. A lock through a
read-only descriptor, as flock(1) takes it, is the process's own and cannot be deferred at all.

## Cost

None.

## Test

Case `early-released-lock-shows-old-result`, which is expected to fail.
