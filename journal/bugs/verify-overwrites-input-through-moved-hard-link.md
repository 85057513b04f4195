# A moved hard link let `verify` overwrite an input

## Found by

Tester of the parent fix.

## Symptom

The user's file had the program's new content, and `verify` printed OK.

## Cause

A rename from a temporary directory made the shared inode the working copy.

## Fix

A file with several links is copied instead, as for any hard link in a staged directory. Outside `verify`, one that is open
for writing is still renamed, since its later writes would be lost.

## Cost

One copy per such file. Its other names keep the old content, unlike under `mpiexec`.

## Test

Case `verify-overwrites-input-through-moved-hard-link`.
