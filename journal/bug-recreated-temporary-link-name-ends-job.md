# Recreated temporary link name ends job

## Found by

Tester of fixes.

## Symptom

`ln input $TMPDIR/work; rm $TMPDIR/work; echo new > $TMPDIR/work` within one epoch. No fault.

Expected: status 0, as in a plain run and on 4d09dfa5. Got: status 2, `the program has written "input" after it had made
the hard link`, and no output is published.

Frequency: 10 of 10; control 0 of 2; 4d09dfa5 0 of 2.

## Cause

`check_unstaged_links` (staging/src/copied_links.rs, merge 3eb0f292) recognizes the unstaged member by path and inode
number alone. The link is a copy, so its removal frees the number, and the new file gets it.

## Fix

Open. The finder proposes: Also store the birth time or the file handle of the unstaged member, or remove its markers
when the program removes or replaces that path.

## Test

Case `recreated-temporary-link-name-ends-job`, which is expected to fail.
