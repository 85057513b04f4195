# A Fortran plugin fails when it is loaded again

## Found by

Tester of recent fixes.

## Symptom

With Open MPI, a program that loads a Fortran plugin again after `dlclose` ended the job.

## Cause

`dlclose` also unloaded MPI's Fortran library, and only its first copy was patched.

## Fix

The wrappers keep a reference to the patched library.

## Cost

The library stays loaded.

## Test

Case `reloaded-fortran-plugin-refused`.
