# A delete callback hangs if only some ranks call the hook of `MPI_Finalize`

## Found by

A tester.

## Symptom

Under regions with MPICH over UCX, one rank calls `MPI_Finalize` through `dlsym`, and a delete callback of
`MPI_COMM_WORLD` runs a collective. The job hangs. Release 0.3.0 is right.

## Cause

The other rank's hook sets the attribute of the agent barriers last, so MPICH deletes it first. That rank waits in the
barrier, and the first one in the collective.

## Fix

`dlsym` now returns the hook too (messages-under-regions.md). An earlier attempt, 7f466a82, set the attribute before the program's first keyval. It was undone, because it caused the
same hang without `dlsym` (`regions-unhooked-keyval-hangs-finalize`).

## Test

The case `regions-unhooked-finalize-callback-hangs`.
