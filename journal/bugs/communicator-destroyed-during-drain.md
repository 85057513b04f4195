# A drain destroys a communicator

## Found by

Tester of MPI.

## Symptom

A cut hung after sends on over 32 freed communicators.

## Cause

The drain completed the sends, which retired the communicators and destroyed the oldest with their message balances. The
sum over all ranks then never reached 0.

## Fix

No communicator is destroyed between the agreement on a cut and its end.

## Cost

Retired communicators keep their context ids until the next one retires.

## Test

Case `communicator-destroyed-during-drain`.
