# One sided phase rolled back as hang

## Found by

Tester of MPI.

## Symptom

half of the ranks take tasks with `MPI_Win_lock` and `MPI_Fetch_and_op`, and the others wait for them in `MPI_Barrier`.
The checkpoint interval is longer than the timeout for a hung rank, as with the defaults in a large job.

Expected: no rollback. Got: "rank 0 has made no MPI call for 15s, while other ranks wait", and a rollback, although that
rank makes hundreds of MPI calls per second.

Frequency on 4d09dfa5: 3 of 3 (Open MPI 4 twice, MPICH 4); control 0 of 1. With an interval of 1 s, 0 of 1..

## Cause

`mpi-wrappers/src/window/transfer.rs` `start` and `window/passive.rs` call neither `record_operation` nor
`record_progress`, so `late_cut/mod.rs` `measure_activity` classifies the ranks as silent. No cut is forced, so by
reading `trusted_until` is not extended, and the rollback recurs every three epochs.

## Fix

One-sided transfers call `record_operation`, like sends. That also checks the lease.
See [the design](../hang-timers-design.md).

## Cost

A counter and a check of the lease per transfer. Counted, not measured.

## Test

Case `one-sided-phase-rolled-back-as-hang`.
