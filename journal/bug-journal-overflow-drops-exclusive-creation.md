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

Open. The finder proposes: Store the claim in the name's `History`, outside the journal.

## Test

Case `journal-overflow-drops-exclusive-creation`, which is expected to fail.
