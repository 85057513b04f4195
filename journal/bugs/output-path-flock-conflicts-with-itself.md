# An `flock` on an output path conflicted with itself

## Found by

Tester of the file fixes.

## Symptom

`flock` on a path from `respare_get_output_path` gave `EWOULDBLOCK`, so `H5Fcreate` failed.

## Cause

From reading: the agent took the segment for its own original, and locked it a second time.

## Fix

The part of a8164f3 that caused it is undone; no release had it. That reopens
`file-lock-not-exclusive.md`.

## Cost

The reopened bug.

## Test

Case `output-path-flock-conflicts-with-itself`.
