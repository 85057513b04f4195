# A removed program ended the job at the next failure

## Found by

Tester of the command fixes.

## Symptom

After `make clean` and a node failure, status 2: "cannot start a rank".

## Cause

The held program was executed only with regions, and only if another file had its path. The restore of an image opened
the mapped program only by its path.

## Fix

Ranks execute the held file if it has been unlinked. The process digest ignores " (deleted)", and the restore also tries
/proc/self/exe for a mapped file, with the same check of its identity.

## Cost

None.

## Test

The case `removed-program-ends-job`.
