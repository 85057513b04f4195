# Long step before allreduce rolled back twice

## Found by

Tester of MPI.

## Symptom

rank 0 has a serial phase that outlasts the timeout for a hung rank, and the others wait for it in an `MPI_Allreduce`
after the first 256.

Expected: one rollback, and then forced cuts. Got: a rollback for a hang after 16 s ("the job rolls back once"), and a
second one for a stall after 46 s. The phase starts three times, and no epoch is saved before the third.

Frequency on 4d09dfa5: 2 of 2 (Open MPI 4, MPICH 4); control 0 of 1.

## Cause

`supervisor/src/late_cut/policy.rs` `choose_remedy` returns `RollBackHang` without the stalls that it has just listed,
so `finish_late_cut_round` sets no guard. The repeated phase then stalls in the same collective. The test
`long_step_of_one_rank_is_rolled_back_once_and_then_saved` misses it, since its ranks poll `MPI_Iallreduce`.

## Fix

The rollback for a hang also guards the reported stalls.
See [the design](../hang-timers-design.md).

## Cost

None.

## Test

Case `long-step-before-allreduce-rolled-back-twice`.
