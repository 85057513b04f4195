# Copied link misses write through removed name

## Found by

Design review, then a tester.

## Symptom

The program hard-links a file, opens the first name, removes it, and writes through that descriptor.

Expected: the second name has the write, or the job stops. Got: the write is lost, with status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

The link is a copy, and `release_copied_link` (staging/src/copied_links.rs) compares the members only before the
removal.

## Fix

When the program removes a member of a group that it can still write, `transfer_open_copy` renames that working copy
over a surviving member's, so the descriptor writes to that name. A writer on another host of a network file system is
not seen, and neither name is changed if both have writers. The copies stay, since [real links fill the
disk](own-hard-link-misses-later-write.md).

## Cost

Counted: one listing of the caller's descriptors per removal of a member, and one copy if the survivor is already
evicted.

## Test

Case `copied-link-misses-write-through-removed-name`, which no longer accepts a stop.
