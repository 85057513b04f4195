# `MPI_Op_create` in the constructor of a Fortran plugin crashes

## Found by

Journal; reproduced by a developer.

## Symptom

With Open MPI 4.1, SIGSEGV in 5 generations and status 139.

## Cause

The constructor runs before any `dlsym` or conversion of a handle, which search for a Fortran library that is loaded after `MPI_Init`.

## Fix

Open. `MPI_Op_create` now searches too, so the job stops at once with the binding's name and the remedy, instead of crashing five
times. Loading the Fortran library in every `MPI_Init` would avoid the stop, but could choose another compiler's build than the
plugin's own search path does.

## Test

Case `fortran-plugin-constructor-ends-job`.
