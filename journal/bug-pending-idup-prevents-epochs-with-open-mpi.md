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

Open. The finder proposes: after a call in which the library has made progress anyway, read whether the request is
complete, for example with `MPI_Request_get_status`. On a guarded communicator, complete the duplication directly after
the guard's barrier.

## Test

Case `pending-idup-prevents-epochs-with-open-mpi`, which is expected to fail.
