# A hang inside a cut was never detected

## Found by

Tester of the control plane.

## Symptom

After a lost MPI connection during a vote, all ranks spun without end.

## Cause

Only the program's waits set the flag that the hang detector reads.

## Fix

`WaitState` in the control block overrides that flag. The negotiation, the drain, the recreation of objects, the rest of
`MPI_Init` and `MPI_Finalize` count as waiting, and their end is no progress.

## Cost

An `MPI_Finalize` of over 15 failure timeouts on all ranks now counts as a hang.

## Test

The case `hang-in-cut-is-never-detected`.
