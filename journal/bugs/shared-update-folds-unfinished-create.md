# A shared UPDATE lost the records of a shared CREATE

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

A fast rank's first records were zeros.

## Cause

Its UPDATE folded the CREATE segment. A slower rank created that segment anew, which replaced the file.

## Fix

A call that uses the name only attaches its segments: a created one becomes a hard link of the working copy,
and an appended one is copied again when it has changed. A segment is removed only at a seal, or once its one
writer has left the step.

## Cost

See output-segment-folded-while-open.md.

## Test

The case `shared-update-folds-unfinished-create`.
