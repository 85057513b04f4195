# Journal overflow drops exclusive creation

## Found by

Design review, then a tester.

## Symptom

In an epoch that creates 34,000 files, the program creates an empty lock file with `O_EXCL`. Another process creates it
too, between the seal and the publication.

Expected: status 1 and no later change, as with 50 files. Got: status 0; both calls have succeeded, and the guarded file
is published.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`add_event_at` in staging/src/journal.rs discards the `ClaimName` events at an overflow, and `ExclusiveNames::new`
(publisher/src/exclusive_names.rs) then checks no name.

## Fix

An overflow keeps the `ClaimName` events. A claimed name that the epoch has not removed was absent at its start, so the publisher
checks it as without an overflow. A field in `History` was rejected, since it would change the stored plans.

## Cost

One event per exclusive creation after an overflow. Counted.

## Test

Case `journal-overflow-drops-exclusive-creation`.
