# `MPI_Finalize` hung if only some ranks had called the hook of a keyval

## Found by

A tester.

## Symptom

With MPICH over UCX and a collective in a delete callback of `MPI_COMM_WORLD`, the job hung, also with mpi4py.

## Cause

With 7f466a82, the position of the barriers' attribute among the program's could differ between ranks.

## Fix

7f466a82 is undone; see regions-unhooked-finalize-callback-hangs.md.

## Cost

That bug was open again until `dlsym` returned the hooks.

## Test

The case `regions-unhooked-keyval-hangs-finalize`.
