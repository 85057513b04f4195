# `wait-in-gatherv-prevents-cuts`

## Found by

Tester of MPI.

## Symptom and cause

- Class: PROMISE (no epoch is saved while the rank waits). Promises: M16, B14. Plain use. K24 lists neither call, and M16 promises both.
- Trigger: one rank waits in an `MPI_Gatherv` of 800 KB as a sender, or in `MPI_Intercomm_create`, while the others compute.
- Expected an epoch every 0.5 s; got none during the whole computation (15 to 31 s).
- Cause: `find_message_size` knows no size for `MPI_Gatherv` (rank/mpi-wrappers/src/arrival.rs:101), so the wait is an eager `MPI_Ireduce` (:119), never the
  documented barrier above 64 KiB, and the rank blocks in the real call. `communicator::create` (communicator.rs:298) waits only for the local group of `MPI_Intercomm_create`.
- Showed in 4 of 4 runs with Open MPI 4.1 (2 per call). Control (`MPI_Barrier`): 0 of 2.

## Fix

A sender of over 64 KiB in `MPI_Gatherv` waits for a message from the root. The leaders of `MPI_Intercomm_create`
exchange one between two local barriers.

Still open: the root of a long `MPI_Scatterv`, rooted calls on intercommunicators, and a long
sender whose root is idle too.

## Cost

One probe per sender, and one short message per long sender. Not measured.

## Test

Case `wait-in-gatherv-prevents-cuts`. Case `idle-rank-is-restored-in-its-wait` adds a kill.
