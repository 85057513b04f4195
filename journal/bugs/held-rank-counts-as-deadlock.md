# Held rank counts as deadlock

## Found by

Tester of MPI.

## Symptom

a cut is requested while rank 2 computes. It then enters a collective with rank 1, which waits for a message from rank
0. Rank 0 runs ordinary steps on its own communicator.

Expected: rank 0 continues, and the stall gets its rollback and guard after one interval. Got: "rank 0 and all other
ranks have waited in MPI for 3.8s without progress", and a rollback that counts as a crash and sets no guard. Another
model of three components had this rollback after 113 s without an epoch.

Frequency on 4d09dfa5: 2 of 2 (Open MPI 4, MPICH 4); control 0 of 1.

## Cause

`mpi-wrappers/src/negotiation/mod.rs` `hold` keeps rank 0 before its collectives with a timeout that doubles up to 120
s, although the blocked rank 2 can never settle. `collective.rs` `hold_for_cut` reports that as waiting, so
`supervisor/src/hang/mod.rs` `observe_waiting` counts it once a hold exceeds 15 failure timeouts.

## Fix

A rank publishes that the negotiation holds or freezes it. `is_any_rank_held` pauses the hang detector and the timers
for a silent rank. The holds themselves are unchanged.
See [the design](../hang-timers-design.md).

## Cost

Two stores per MPI call while a cut is requested. Counted, not measured.

## Test

Case `held-rank-counts-as-deadlock`.
