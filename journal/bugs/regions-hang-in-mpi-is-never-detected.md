# A hang in MPI was never detected with regions

## Found by

A tester.

## Symptom

After a reset of an MPI connection, a job with `--snapshot regions` hung without a rollback.

## Cause

Only the image runtime reported waits.

## Fix

The hooks that count messages report each call as a wait, from the first checkpoint call on. They now also cover the
blocking collectives, `MPI_Probe` and `MPI_Win_fence`. The step timeout still counts only checkpoint calls.

## Cost

With regions too, one MPI call of over 15 failure timeouts on all ranks now causes a rollback. The time per call is not
measured.

## Test

The case `regions-hang-in-mpi-is-never-detected`.
