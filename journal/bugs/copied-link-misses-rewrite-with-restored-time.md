# Copied link misses rewrite with restored time

## Found by

Design review, then a tester.

## Symptom

The program hard-links a file, rewrites one name with the same length, and restores its modification time.

Expected: the other name has the write, or the job stops. Got: it has the old content, with status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`find_member` in staging/src/copied_links.rs detects a write by length and modification time.

## Fix

The job stops. A seal compares each changed member with its group, whatever its length and time. The copies stay, since
[real links fill the disk](own-hard-link-misses-later-write.md).

## Cost

Counted: one comparison per link and change, so a linked restart is read once more.

## Test

Case `copied-link-misses-rewrite-with-restored-time`.
