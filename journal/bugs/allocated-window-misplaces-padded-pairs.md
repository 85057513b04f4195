# Accumulates misplace padded pairs

## Found by

Journal; reproduced by a tester.

## Symptom

With Open MPI, `MPI_Get_accumulate` of `MPI_DOUBLE_INT` on an allocated window gave wrong data or corrupted the heap.

## Cause

Across workers the window is built on `MPI_Win_create`, where Open MPI places the elements by their size instead of
their extent.

## Fix

One operation per element, with a derived datatype at the target. Two attempts failed with Open MPI 4.1 and
`MPI_MAXLOC`: a contiguous derived type for the whole operation, and one operation per element with the predefined type.
Still open: a program's own derived datatype of such pairs with Open MPI 4.1.

## Cost

One operation and one temporary datatype per element of such an accumulate, and two queries for every other accumulate
under Open MPI. Not measured.

## Test

Case `allocated-window-misplaces-padded-pairs`.
