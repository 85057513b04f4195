# `communicator-hints-differ-after-restore`

## Found by

Tester of MPI.

## Symptom and cause

- Class: WRONG (status 0), minor: only a program that reads its hints back sees it. Promises: M14, G2. Takes one node kill.
- Trigger: `MPI_Comm_dup_with_info` with `mpi_assert_exact_length=true`, and `MPI_Comm_get_info` after a restore, with Open MPI 4.1.
- Expected `true`, as under `mpiexec` and without a kill; got no such key.
- Cause: rank/mpi-wrappers/src/recreation.rs:67 calls `MPI_Comm_set_info` after the constructor has applied the hints, and Open MPI 4.1 then drops keys
  (the same calls do so under `mpiexec`). The lists of keys or their values also change with Open MPI 5 and MPICH 5 (`receiver_vci` from -1 to 0).
- Showed in 2 of 2 runs, and in 3 of 3 of a larger program. Control (no kill): 0 of 1.

## Fix

`MPI_Comm_get_info` answers from the hints in the image. A restore calls `MPI_Comm_set_info` only if the constructor has
not already given those hints.

## Cost

One more query per restored communicator with hints. Not measured.

## Test

Case `communicator-hints-differ-after-restore`.
