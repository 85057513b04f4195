# `idle-rank-past-final-reduce-ends-job`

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

Each rank logs its latest short scans and rooted collectives with their data (`replay.rs`). If it waits in `MPI_Finalize` or for a collective's members,
and a cut has been requested for 1 s, it offers to count the logged calls as not begun. It cancels its announcements with a new revision
number, and votes with the largest count that another member needs. After a restore it repeats the uncounted calls, with MPICH's counters
of their first run. Without a restore, the library sees the same calls as before.

Rejected: making the sender wait for the root, since a timeout cannot tell an idle rank from a program that relies on its not waiting.

Left: derived datatypes (except in a broadcast of up to 8 KiB), user operations, scans in place and intercommunicators are not logged, and a
rank that waits in a receive or on another communicator makes no offer; these still end the job. A sender that the library holds in the real call prevents
epochs, as before, without ending the job. The variant `finalizing_sender` saves no epoch with Open MPI 5 and Intel MPI.

## Cost

Two log entries and a copy of up to 64 KiB per rooted collective, one entry per scan, 256 KiB per rank, and 1 s for the first cut of such a wait.
Entries of freed communicators are dropped before the log grows, which `fifty_restores_do_not_grow_the_image` checks.
A 4-byte `MPI_Bcast` of one rank takes 269 ns instead of 232 (`call_cost.c`, one run on a loaded host).

## Test

The case `idle-rank-past-final-reduce-ends-job`. `finalizing_sender`, `sender_in_barrier`, `idle_rank_past_scatterv`, `idle_rank_past_scans` and
`repeated_collective_may_wait_for_the_other_members` in `mpi-tests/tests/cuts.rs` add kills.
