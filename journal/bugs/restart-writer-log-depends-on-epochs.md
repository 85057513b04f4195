# A restart writer's log depends on the epochs

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

A writer that appends to a log by name leaves one line per epoch.

## Cause

Only the writer's stdout, stderr and pointers are discarded.

## Fix

No fix is possible, by argument. One writer appends a line about the restart; another appends the records that its steps have
buffered, and empties that buffer. Both open, write and close one file. Undoing the change loses the second program's records,
keeping it makes the first one's log depend on the epochs, and a stop refuses the second, which is right today.

## Test

Case `restart-writer-log-depends-on-epochs`, which is expected to fail.
