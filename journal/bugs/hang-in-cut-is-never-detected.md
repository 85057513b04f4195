# A hang inside a cut was never detected

## Found by

Tester of the control plane.

## Symptom

After a lost MPI connection during a vote, all ranks spun without end.

## Cause

Only the program's waits set the flag that the hang detector reads.

## Fix

`WaitState` in the control block overrides that flag. The negotiation, the drain, the recreation of objects, the rest of
`MPI_Init` and `MPI_Finalize` count as waiting, and their end is no progress.

## Cost

An `MPI_Finalize` of over 15 failure timeouts on all ranks now counts as a hang.

## Test

The case `hang-in-cut-is-never-detected`.

The case needs a rank that waits for another's vote. Since [a rank with rare calls waits for the cut in its call](cut-blocks-job-while-one-rank-sleeps.md),
that happened only by chance, and the set-up failed in 2 of 8 runs. A fourth rank, which calls MPI every 70 ms, now makes that wait expire: 20 of 20 attempts
reached the state within 2.7 s of their 8 s. In all recorded runs of both forms, the reset connection between the agents caused the rollback, before the timer for a hang.

## The bug returned

Once the case reset only the ranks' connections, the job hung in 2 of 2 runs. A later change had paused the timer while any rank was
frozen in a negotiation, and only rank 0 has a timeout for that. Excluding the agents' listening ports did not reach the bug, since the
staging service has another one.

`has_hold_timeout` now pauses the timer only for a rank that holds before a collective, or for the frozen rank 0. A hang needs all workers,
so that still covers every negotiation that can end by itself. The drain counts as waiting again. It costs two stores per pass of a negotiation.
