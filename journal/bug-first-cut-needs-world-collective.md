# `first-cut-needs-world-collective` (open)

## Found by

Tester of open leads.

## Symptom and cause

- Class: PROMISE (no protection, and no warning while it lasts). Promises: I3 ("before the first one in any MPI call from 10 s after `MPI_Init`"), I4, B14.
- Trigger (plain use, no fault; images): a program that links the C API has a long spin-up before its first checkpoint call, with halo exchanges but no blocking collective of all ranks.
- Expected: saved epochs from 10 s on. Got: none in 20 s, and no "protection is aging" after 30 failure timeouts.
- Cause: FIRST_CALL_TIMEOUT is tested only in `enter_world_collective` (rank/image/src/cut.rs:110-115), so the rank never reports that it computes.
- Frequency: 4 of 4. Control (a barrier per step): epochs are saved.
- Possible fix: test it in every communication call, or let the agent apply the timeout. Programs with only nonblocking collectives, or collectives of subcommunicators, are affected too (read).

## Fix

None has been attempted.

## Test

Case `first-cut-needs-world-collective`, which is expected to fail.
