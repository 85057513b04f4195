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

Open. The finder proposes: Defer that release until the publication too, and that of record locks.

## Test

Case `lock-released-with-unpublished-half-of-update`, which is expected to fail.
