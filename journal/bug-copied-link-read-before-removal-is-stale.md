# Copied link read before removal is stale

## Found by

Design review, then a tester.

## Symptom

Within one epoch, the program hard-links a file, appends to the first name, and reads and removes the second.

Expected: it reads the append, or the job stops. Got: it reads the old content, with status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`check_member` in staging/src/copied_links.rs returns for the removed, unwritten member, and the seal then finds no
other.

## Fix

Open. The finder proposes: Compare the members' content at each seal and at each open for reading, and skip that only by
the `ChangeTime` of both files.

## Test

Case `copied-link-read-before-removal-is-stale`, which is expected to fail.
