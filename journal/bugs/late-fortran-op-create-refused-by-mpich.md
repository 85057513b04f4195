# With MPICH 5, any `MPI_Op_create` of a Fortran plugin ended the job

## Found by

A tester of the clients.

## Symptom

The job ended with "calls MPIX_Op_create_x".

## Cause

MPICH's handle conversions are macros, so nothing searched for a Fortran library that was loaded after `MPI_Init`.

## Fix

That of [late-fortran-op-create-faults](late-fortran-op-create-faults.md).

## Cost

One `dl_iterate_phdr` callback for each such `dlsym` until the library is found; not measured.

## Test

The case `late-fortran-op-create-refused-by-mpich`.
