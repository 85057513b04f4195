# Removed log abandons saved epoch

## Found by

Tester of files.

## Symptom

SIGKILL ends the whole job during the publication of a saved epoch with a new restart. The user moves away an old log to
which that epoch appends, and starts the next job.

Expected: the next job continues from the saved restart, at step 150. Got: a warning and status 0; the rest of the epoch
stays unpublished for good, and the job repeats the work from step 100.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`prepare_late_publication` in crates/node/publisher/src/late_publication.rs calls `abandon_epoch` for any missing file
that the epoch has yet to change.

## Fix

The late publication skips a pure append to a missing file, with a warning, if another file of the epoch is still there.
Skipping any missing name would undo
[late-publication-overrides-user-changes](late-publication-overrides-user-changes.md). A first attempt required all
extents to start at the old length, but they start at a block. See
[saved-output-files-design.md](../saved-output-files-design.md).

## Cost

None.

## Test

The case `removed-log-abandons-saved-epoch`.
