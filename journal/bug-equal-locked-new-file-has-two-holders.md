# Equal locked new file has two holders

## Found by

Design review, then a tester.

## Symptom

The program creates and locks an empty file, and holds the lock at a cut. Another process creates and locks it before
the publication.

Expected: status 1 before the guarded changes, as when the bytes differ. Got: both hold the lock, the guarded file is
published, and the status is 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`NewNames::record_lock` marks only the table that the seal clears, so `may_overwrite` accepts equal bytes, and
`update_locks` drops the conflict (by reading).

## Fix

Open. The finder proposes: At the seal, add `EventKind::ClaimName` for each new name with a live exclusive lock.

## Test

Case `equal-locked-new-file-has-two-holders`, which is expected to fail.
