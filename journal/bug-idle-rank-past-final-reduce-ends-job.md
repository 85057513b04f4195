# `idle-rank-past-final-reduce-ends-job` (open)

## Found by

Tester of MPI.

## Symptom and cause

- Class: CRASH (a legal job is ended with status 2) and PROMISE. Promises: M16, R1, B14. Plain use, no fault.
- Trigger: an idle rank that is not the root goes directly to the program's final `MPI_Reduce` of 8 bytes (timers, checksums), and then waits in `MPI_Finalize`, while the others compute.
- Expected epochs, since docs/mpi.md says that a rank "may wait for any time" there; got none, and after 50 s "no image can be saved: ... no moment without an unfinished collective".
- Cause: a leaf completes both the added `MPI_Ireduce` (rank/mpi-wrappers/src/arrival.rs:119, counted at :208) and the real call eagerly. Its count is then ahead, so the other
  ranks cannot vote until they reach that call (negotiation/mod.rs:243-244). The test `root_in_reduction` makes only the idle rank the root.
- Showed in 3 of 3 runs of over 50 s (Open MPI 4.1 twice, MPICH 4.0 once). Control (`MPI_Barrier`): 0 of 2.
- Possible fix: while a cut is requested or overdue, make leaves wait for the root with a timeout; or save a finished leaf's contribution and repeat the call after a restore. At least document it.
  By the code, the same holds for a leaf of a short `MPI_Gather(v)` and for an idle root of `MPI_Bcast` or `MPI_Scatter(v)`.

## Fix

None has been attempted.

## Test

Case `idle-rank-past-final-reduce-ends-job`, which is expected to fail.
