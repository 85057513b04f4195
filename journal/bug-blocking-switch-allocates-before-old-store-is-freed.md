# The change to blocking mode allocated too early

## Found by

Tester of the data plane.

## Symptom

Workers were fenced for lack of memory at the first blocking commit.

## Cause

The old store was still being freed on another thread.

## Fix

An allocation that lacks memory waits for the pending background drops, and checks again.

## Cost

None.

## Test

The case `blocking-switch-allocates-before-old-store-is-freed`.
