# `rollback-undoes-other-process-temporary-write`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of rollback-undoes-other-process-cache-entry.
- Class: wrong result. Priority: P1. Promise: B11.
- Trigger: A rollback must not undo what another process has appended to a temporary file that the job wrote only before
- the resumed epoch. CONTROL=1 kills no node.
- Expected the other process's entry to remain; it is lost, with status 0.
- Cause: see journal/bugs/rollback-undoes-other-process-cache-entry.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

At a cut, the agent records the length and time of each closed temporary file that the rank has changed, and the job's next
change removes that marker. A restore leaves a file as it is if its marker precedes the resumed cut and the file differs
from it. Sparing every unchanged file, as in caches, was rejected: a repeated wrapper script would find the files of its first run.

touched-scratch-file-survives-rollback.md narrows this. Left: the other process's write is still undone if the job has changed the file since that epoch or before `MPI_Init`, has
held it open or mapped at a cut, or has linked it; and at a second rollback to the same epoch.

## Cost

One marker per changed temporary file and epoch, and a reading of the rank's mappings at such a cut. Not measured.

## Test

Case `rollback-undoes-other-process-temporary-write`.
