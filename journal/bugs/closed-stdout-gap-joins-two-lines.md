# A closed gap in stdout joined two lines

## Found by

Tester of fixes.

## Symptom

A batch host could not write its stdout journal, and then crashed. The next command printed the label of step 10 with
the value of step 20, with status 0.

## Cause

`close_gaps`, of [launch-end-design.md](../launch-end-design.md), kept each rank's unfinished line, and the text after the
gap completed it.

## Fix

After a gap, a rank whose next chunk does not continue its stream loses its unfinished line, and its text up to the next
newline. An unfinished line that no chunk follows is not printed at the job's end.

## Cost

One whole line per rank can be omitted too, since the merger cannot tell whether the gap has ended with a newline.

## Test

Case `closed-stdout-gap-joins-two-lines`, and the test `closed_gap_omits_the_lines_of_which_it_has_a_part`.
