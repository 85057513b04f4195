# Pending idup prevents epochs with open mpi

## Found by

Tester of MPI.

## Symptom

with Open MPI, all ranks call `MPI_Comm_idup` in the same step, and call `MPI_Wait` only when they need the duplicate.
They exchange messages meanwhile.

Expected: epochs, since the library completes the duplication in their next calls. Got: one useless rollback for a
stall, and no epoch until the `MPI_Wait` (40 intervals in the case).

Frequency on 4d09dfa5: 2 of 2 (Open MPI 4 and 5); control 0 of 1; MPICH 4 is right.

## Cause

`mpi-wrappers/src/cut.rs` `take_part_in_cut` returns at once while `duplicated_communicators` is not empty, and only the
program's own test of that request, or a collective on the parent, empties it.

## Fix

A call that serves a cut first records the duplications that the library has completed. It passes each request to `MPI_Testany`
together with a complete receive from `MPI_PROC_NULL`. Open MPI makes progress there only if no request is complete, so the
runtime still starts no round of a duplication.

`MPI_Request_get_status`, which the finder proposed, does make progress.

## Cost

Two calls of the library per MPI call, while a cut is requested and a duplication is incomplete.

## Test

The case `pending-idup-prevents-epochs-with-open-mpi`.
