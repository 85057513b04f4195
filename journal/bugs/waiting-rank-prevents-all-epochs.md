# `waiting-rank-prevents-all-epochs`

## Found by

Journal; reproduced by a tester.

## Symptom and cause

- Known bug: K24. Class: PROMISE (lost protection). Promises: B14, G5; E14.
- Trigger: plain use. An idle rank waits in the final `MPI_Allreduce`, `MPI_Allgather` or `MPI_Alltoall` after 300 earlier exchanges, makes no MPI call, or waits for an Open MPI `MPI_Comm_idup` that the others have not begun.
- Expected an epoch every 250 ms. Got none during the 5 s that were observed. An `MPI_Comm_idup` that all members have begun and none has awaited did not prevent epochs (1 run).
- Cause: rank/mpi-wrappers/src/arrival.rs:25 and 234 (the limit of 256); cut.rs:155 (pending duplication); cuts are served only in MPI calls.
- Showed 3 of 3 for each of 5 variants. Control (`MPI_Barrier`): right.
- Possible fix: renew the count of waits at each cut, or keep the wait on communicators with a low call rate.

## Fix

Guards and forced cuts; see bounded-cut.md. By the code, renewing the count at each cut would not help: the idle rank makes its 300 exchanges and enters
the last one with no cut in between. Only a barrier before every exchange closes that gap (see waiting-in-collectives.md). The other two
variants need a cut outside MPI calls, and the restore of a nonblocking collective that only some members have begun.

## Test

Case `waiting-rank-prevents-all-epochs`.
