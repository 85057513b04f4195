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

An unstaged member leaves its group when the program removes or replaces that path, after a last comparison. Its id also
contains the birth time, for a removal that the agent does not see. That time alone would not do, since a file can be
removed and created within one tick.

## Cost

Counted: one lookup per open, removal and rename of an unstaged path that reaches the agent.

## Test

Case `recreated-temporary-link-name-ends-job`.
