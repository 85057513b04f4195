# An equal update of a new locked counter is lost

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program and then another process raise a counter under `flock`, in one epoch, and its file does not exist before. It ends at 1
instead of 2, with status 0.

## Cause

The release of a lock publishes nothing, and the publisher accepts another process's equal file. `check_equal_update` needs an old
content.

## Fix

The job rolls back; see bug-locked-counter-of-two-writers-ends-job.md. That needs an `open` of the absent name, not only a `stat`.

## Cost

See there.

## Test

Case `equal-update-of-new-locked-counter-is-lost`.
