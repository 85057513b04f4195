# An equal update of a new locked counter is lost

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program and then another process raise a counter under `flock`, in one epoch, and its file does not exist before. It ends at 1
instead of 2, with status 0.

## Cause

The release of a lock publishes nothing, and the publisher accepts another process's equal file.

## Fix

Open. An attempt rolled the job back if the program had found the name absent after a lock. This case passed, but two jobs that
fill a cache under a lock make the same calls, and their rollbacks ended one of them (shared-cache-under-lock-ends-job.md). It
was undone.

## Cost

None.

## Test

Case `equal-update-of-new-locked-counter-is-lost`, which is expected to fail.
