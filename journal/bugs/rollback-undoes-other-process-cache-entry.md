# A rollback removed another process's line from a cache file

## Found by

Journal; reproduced by a tester.

## Symptom

The line was gone after a node failure.

## Cause

The undo log and the image overwrote each file that the job had ever changed.

## Fix

The log records after which cuts the job has changed a file in a cache. A closed one without a change since
the resumed epoch stays as it is. Left: if both have written since that epoch, the other process's write is
undone with the job's.

## Cost

One marker per changed cache file and epoch.

## Test

The case `rollback-undoes-other-process-cache-entry`.
