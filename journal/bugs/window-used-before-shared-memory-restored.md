# A window is used before its shared memory is restored

## Found by

Tester of MPI.

## Symptom

After a kill, the target had a SIGSEGV in every restore (MPICH), or lost an update (Open MPI).

## Cause

A restore finished one window at a time, so a peer resumed while the target had not mapped or filled the shared memory
behind its window.

## Fix

A restore has three phases: create all windows in their original order, attach regions and fill shares, and then two
rounds of barriers on all windows.

## Cost

Four barriers per window and cut instead of two. Not measured.

## Test

Case `window-used-before-shared-memory-restored`.
