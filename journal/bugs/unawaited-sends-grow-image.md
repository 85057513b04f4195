# Sends that are never awaited grow a rank without a bound

## Found by

Tester of the clients.

## Symptom

A program never waits for its short `MPI_Isend`s, as old halo exchanges do, or calls `MPI_Comm_group` in each step without
`MPI_Group_free`. The first is outside the standard, and the second is legal. The libraries allocate nothing for either. There is no fault.

Promise: an unmodified program that runs under `mpiexec` runs under respare, with memory for 3 copies of its state.

Expected: constant memory. Got: about 290 bytes per send and 80 per group, in the rank and in every snapshot. After a million
sends, two ranks of 16 MiB had an epoch of 454 MiB. At 100 sends per second, a rank of a 60-hour job would grow by 6 GB, so the job would
lose its protection or run out of memory. By the code, each such group also gets a list of its members at a cut, which is 16 KiB with 4,096 ranks.

Frequency: every run, with MPICH 4 and Open MPI 4. The control, which waits and frees, passes. 4d09dfa5 has it too.

## Cause

`mpi-wrappers/src/point_to_point.rs` `handle_start` inserts a table entry also for `Started::Complete`, where the libraries return
one shared request. `state.rs` `adopt` inserts a new entry for a real group that already has one, where the libraries add a reference.

## Fix

All sends that are complete at their start share one request, and a real group that has an entry gets another reference to it.

Left: a send that is not complete at its start, or has over 32 elements, keeps its entry until the program awaits it.

## Cost

One lookup in a map per new group. Not measured.

## Test

Case `unawaited-sends-grow-image`.
