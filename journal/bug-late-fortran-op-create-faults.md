# `late-fortran-op-create-faults` (open)

## Found by

Journal; reproduced by a tester.

## Symptom and cause

- Known bug: K28. Class: CRASH. Promises: R1, M20.
- Trigger: plain use. A C program loads a Fortran plugin after `MPI_Init` under Open MPI 4.1, and its first call is `MPI_Op_create`.
- Expected `total=3`. Got SIGSEGV in 5 generations, and status 139.
- Cause: rank/mpi-wrappers/src/fortran/mod.rs:137 searches for late bindings only in handle conversions.
- Showed 3 of 3. Control (`MPI_Comm_rank` first): right.
- Possible fix: search after each `dlopen`.

## Fix

None has been attempted.

## Test

Case `late-fortran-op-create-faults`, which is expected to fail.
