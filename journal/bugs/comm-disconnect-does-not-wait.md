# `MPI_Comm_disconnect` does not wait

## Found by

Tester of open leads.

## Symptom

A receiver got the later content of a buffer whose freed send preceded the call.

## Cause

The call was an alias of `MPI_Comm_free`.

## Fix

It completes the freed sends and receives of the communicator, and runs a barrier, both with cuts allowed. Requests that
the program still holds stay valid, so a forgotten receive does not hang the call.

## Cost

One barrier per call.

## Test

Case `comm-disconnect-does-not-wait`.
