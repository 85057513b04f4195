# A truncated receive counted as in flight

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

With regions, a program that handles `MPI_ERR_TRUNCATE` ended with status 1 and "a message is in flight".

## Cause

The hooks counted nothing after an error.

## Fix

They count a receive that ends with that class, also in the statuses of `MPI_ERR_IN_STATUS`.

Left: a send that the library really cancels. That was not reproduced.

## Cost

None.

## Test

Case `truncated-receive-counts-as-in-flight`.
