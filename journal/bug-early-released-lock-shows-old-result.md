# The next holder of a short lock reads the old result

## Found by

The developer of [the fix for locks that last until the exit](bug-next-lock-holder-reads-old-result.md).

## Symptom

The program takes a lock, rewrites its result and releases the lock, between two checkpoints. The next holder reads the old
result.

## Cause

That result is published only with the next epoch.

## Fix

Open. Deferring every release until then was rejected by argument: a program that locks a shared log in each step would hold that
lock almost always, and two such jobs would advance by one step per epoch.

## Cost

None.

## Test

The case `early-released-lock-shows-old-result`, which is expected to fail.
