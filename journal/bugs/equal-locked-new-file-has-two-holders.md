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

At a seal, each new name with a live exclusive lock gets the event `ClaimName`, as an exclusive creation does.

## Cost

One more read of `fdinfo` per locked descriptor and seal. Counted.

## Test

Case `equal-locked-new-file-has-two-holders`.
