# A stat of an output's name discarded later writes to its path

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

A log had 1 of 240 rows, with status 0.

## Cause

Every path call folded and unlinked the name's segments, also those of the current step.

## Fix

A call that uses the name only attaches its segments: a created one becomes a hard link of the working copy,
and an appended one is copied again when it has changed. A segment is removed only at a seal, or once its one
writer has left the step.

## Cost

A marker per attached segment, and a lock when a rank folds its earlier segments. Not measured.

## Test

The case `output-segment-folded-while-open`. `output-path-used-by-name` interleaves both ways of writing.
