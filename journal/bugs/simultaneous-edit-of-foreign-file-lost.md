# An edit of another user's file in the clock tick of the program's write was lost

## Found by

The case `equal-length-edit-of-foreign-file-lost`, which failed in 4 of 44 repeats.

## Symptom

An outside edit that kept the length was lost, with status 0.

## Cause

The edited file had the length and time of the working copy, so it passed for the job's own publication.

## Fix

The revision that the publisher has recorded for another user's file outranks an equal time. The original case then passed
64 of 64 runs. For the user's own files, the limit of one clock tick in docs/output.md remains.

## Cost

One more marker lookup per change of such a file; not measured.

## Test

The case `simultaneous-edit-of-foreign-file-lost`.
