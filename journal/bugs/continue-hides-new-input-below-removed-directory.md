# `continue-hides-new-input-below-removed-directory`

## Found by

A tester of the operator's tools. The fix of `continue-resurrects-removed-input` caused it.

## Symptom and cause

A job removed an input directory, and the user put a new file into a subdirectory of it. The job with `--continue` did not
see that file, since the directory's tombstone held while its own modification time was unchanged.

## Fix

A directory counts as removed only if all of its entries do.

## Cost

Each lookup of a removed input directory inspects its whole tree. Not measured.

## Test

Case `continue-hides-new-input-below-removed-directory`.
