# A shared window is saved before a put arrives

## Found by

Tester of MPI.

## Symptom

An accumulate that was pending at a cut was lost after a restore, if a second window exposed the shared memory.

## Cause

A cut flushed and copied one window at a time.

## Fix

All windows are flushed, all pass their barriers, and only then are the shares copied. One round of barriers is not
enough: the origin has no window in common with the ranks that copy the other shares of its target's memory. So there
are two.

## Cost

Four barriers per window and cut instead of two. Not measured.

## Test

Case `shared-window-saved-before-flush`.
