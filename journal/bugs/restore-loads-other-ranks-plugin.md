# A restore loaded another rank's plugin

## Found by

Tester of the parent fix.

## Symptom

Ranks that load `./plugin.so` in their own directories all got that of rank 0, with status 0.

## Cause

The loader's list of replaced files had relative names. A file also counted as replaced if the job's own link to it was not
visible outside staging.

## Fix

The list has absolute paths, and the agent resolves a relative `dlopen`. A relative name is listed only if all its uses lead
to one replaced file, and its use for any other file is refused. A missing link no longer counts as a change, and a path
with different files on different hosts is never redirected.

Left: a replaced dependency with such an ambiguous name ends a job with regions at the restore.

## Cost

None unless a file is replaced.

## Test

Case `restore-loads-other-ranks-plugin`.
