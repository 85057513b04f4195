# `first-cut-needs-world-collective`

## Found by

Tester of open leads.

## Symptom and cause

- Class: PROMISE (no protection, and no warning while it lasts). Promises: I3 ("before the first one in any MPI call from 10 s after `MPI_Init`"), I4, B14.
- Trigger (plain use, no fault; images): a program that links the C API has a long spin-up before its first checkpoint call, with halo exchanges but no blocking collective of all ranks.
- Expected: saved epochs from 10 s on. Got: none in 20 s, and no "protection is aging" after 30 failure timeouts.
- Cause: FIRST_CALL_TIMEOUT is tested only in `enter_world_collective` (rank/image/src/cut.rs:110-115), so the rank never reports that it computes.
- Frequency: 4 of 4. Control (a barrier per step): epochs are saved.

## Fix

Every MPI call in which a cut can fall tests the timeout.

## Cost

One load per call, and one clock reading per call during those 10 s. Not measured.

## Test

Case `first-cut-needs-world-collective`.
