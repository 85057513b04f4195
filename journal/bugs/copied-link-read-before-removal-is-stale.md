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

The job stops. An open for reading of an unwritten member compares the written ones with it. The copies stay, since
[real links fill the disk](own-hard-link-misses-later-write.md).

## Cost

Counted: one lookup per open for reading of a staged file.

## Test

Case `copied-link-read-before-removal-is-stale`.
