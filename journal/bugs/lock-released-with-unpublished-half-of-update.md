# Lock released with unpublished half of update

## Found by

Design review, then a tester.

## Symptom

The program holds an exclusive `flock` across an epoch that publishes the first half of an update of that file. It
writes the second half and unlocks. Another process then locks and reads the file.

Expected: both halves, as under `mpiexec`. Got: only the first, a state that no holder of the lock can see in a plain
run.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`DeferredRelease::record_release` in staging/src/file_locks/deferred.rs defers only if the file has no unpublished
changes (by reading).

## Fix

The release of a lock that the program has taken with a waiting call is deferred until the publication, also if the file itself
has unpublished changes.

A lock with `LOCK_NB` or `F_SETLK` has [its own fix](nonblocking-lock-released-with-half-of-update.md).

## Cost

At most one more epoch per minute and node. A reader that does not wait can find such a file locked until the end of the
publication.

## Test

Case `lock-released-with-unpublished-half-of-update`.
