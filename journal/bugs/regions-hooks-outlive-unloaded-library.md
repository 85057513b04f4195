# Under regions, MPI calls crashed after a `dlclose` of librespare

## Found by

The reviewer of the fix of mpich-finalize-hangs-over-tcp.md for regions.

## Symptom

A rank that loaded and unloaded librespare got SIGSEGV in its next MPI call.

## Cause

The library's constructor redirects the MPI imports of other objects to its own code.

## Fix

librespare keeps a handle of itself once it installs hooks.

## Cost

Under regions, `dlclose` does not unload librespare, or an object that links it statically.

## Test

Case `regions-hooks-outlive-unloaded-library`.
