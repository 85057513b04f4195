# A rank that waited for its files let MPI make no progress

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

The job hung at a cut.

## Cause

Another rank needed a queued message to reach its checkpoint call.

## Fix

The wait calls the progress hook.

## Cost

None known.

## Test

The case `file-wait-without-mpi-progress`.
