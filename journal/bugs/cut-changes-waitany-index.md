# A cut changes the index of `MPI_Waitany`

## Found by

Journal; reproduced by a tester.

## Symptom

A program that handles a receive and an eager send in the order of `MPI_Waitany` gave other results than under
`mpiexec`.

## Cause

A cut completed the receive early, and the call returned the lowest complete index.

## Fix

A request records whether the application has tested it since it completed. `MPI_Waitany` and `MPI_Testany` treat an
untested one as they treat a pending one that their own test completes. `MPI_Waitsome` tests all requests first, so it
needs no change. A cut still delays ranks, like any other noise, so a program that depends on arrival times is not
deterministic.

## Cost

One flag per request.

## Test

Case `cut-changes-waitany-index`.
