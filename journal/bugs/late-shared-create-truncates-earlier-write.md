# A late shared creation truncates an earlier write

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

Under `mpiexec`, a rank whose first request follows `MPI_Finalize` truncates what another has written in that step.

## Cause

See [the parent bug](shared-create-after-finalize-keeps-old-tail.md).

## Fix

The ranks that open `.respare-create` while MPI is active count themselves there. A late rank reads the markers of its run without holding the directory. If that
count is below the number of ranks, a rank that has removed an older file in the last step sets the file's attribute before it releases the directory.

Cost: one locked update per rank and run, and that attribute on the last step's shared files if some rank has made no shared creation. Left: file
systems without extended attributes, once the first rank has exited.

## Test

Case `late-shared-create-truncates-earlier-write`.
