# A late shared creation truncates an earlier write

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

Under `mpiexec`, a rank whose first request follows `MPI_Finalize` truncates what another has written in that step.

## Cause

See [the parent bug](bug-shared-create-after-finalize-keeps-old-tail.md).

## Fix

Open; nothing was built. The file's birth time would tell that this run has created it, but not in which step, so a program that
has written that name before would keep its tail.

## Test

Case `late-shared-create-truncates-earlier-write`, which is expected to fail.
