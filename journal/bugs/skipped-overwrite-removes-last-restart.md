# Skipped overwrite removes last restart

## Found by

Tester of fixes.

## Symptom

An epoch overwrote `restart-a` in place, made the pointer name it, and removed `restart-b`. After a kill, the user
removed the obsolete `restart-a`. The next command left no restart.

## Cause

The fix of [removed-log-abandons-saved-epoch](removed-log-abandons-saved-epoch.md) took a rewrite of the last block
for an append, and applied the epoch's removals after the skip.

## Fix

Only a file that was opened with `O_APPEND` is skipped, since the old bytes are gone with the file. The files that the
epoch would remove then stay.

## Cost

A removed log that the program extends without `O_APPEND`, as gfortran does, still costs the epoch.

## Test

The case `skipped-overwrite-removes-last-restart`.
