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

Open. The finder proposes: If the removed member is open for writing, rename its working copy over a surviving member's.

## Test

Case `copied-link-misses-write-through-removed-name`, which is expected to fail.
