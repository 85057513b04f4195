# Copied link misses write through temporary name

## Found by

Design review, then a tester.

## Symptom

The program hard-links an output into `$TMPDIR`, and appends to that name.

Expected: the output has the write, or the job stops. Got: it lacks the write, with status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`check_member` in staging/src/copied_links.rs returns unless the staged member itself was written.

## Fix

The job stops. A seal compares a changed member with its whole group, and worker 0 compares the group whenever the
length or the time of an unstaged member has changed. The copies stay, since [real links fill the
disk](own-hard-link-misses-later-write.md).

## Cost

Counted: one comparison per link and change, and one listing per seal on worker 0.

## Test

Case `copied-link-misses-write-through-temporary-name`.
