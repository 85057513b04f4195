# `allocated-window-misplaces-derived-pairs`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of allocated-window-misplaces-padded-pairs.
- Class: wrong result. Priority: P1. Promise: the behaviour of mpiexec.
- Trigger: MPI_Get_accumulate with a contiguous datatype of MPI_DOUBLE_INT on an MPI_Win_allocate window of Open MPI 4.1
- must give the same data as under mpiexec. CONTROL=1 puts both ranks on one worker.
- Expected mpiexec's pairs; got status 0 and garbage. With 2 or 4 pairs, heap corruption aborts the target.
- Cause: see journal/bugs/allocated-window-misplaces-padded-pairs.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

With Open MPI 4, derived datatypes are also split into one operation per pair. The offsets come from packing a buffer
whose bytes hold their own offsets.

## Cost

One operation per pair, and a temporary buffer of the true extent, per call. Not measured. A datatype of such pairs that
spans over 1 GiB is refused.

## Test

Case `allocated-window-misplaces-derived-pairs`. Case `strided-pair-accumulates-misplaced` checks 64 combinations of
layouts and operations.
