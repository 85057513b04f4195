# Path call hides missed edit of mapping

## Found by

Design review, then a tester.

## Symptom

A rank maps an input through `O_RDWR`, the user edits it, and the rank reads the mapping and then calls `stat` on the
file.

Expected: the new bytes, or a stop, as without the `stat`. Got: the old bytes and status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`apply_edit` in staging/src/origins.rs refreshes the working copy, which removes the difference that
`check_mapped_copies` needs (by reading).

## Fix

`apply_edit` checks the caller's mappings before it refreshes a copy, and stops the job as the end of the mapping would.
A call of another process that refreshes the copy still hides the edit.

## Cost

One read of the caller's `/proc/PID/maps` per edit. A program that maps a file, and calls `stat` before it reads the
mapping again, saw such an edit before, and now ends.

## Test

Case `path-call-hides-missed-edit-of-mapping`.
