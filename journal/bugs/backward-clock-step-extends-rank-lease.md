# Backward clock step extends rank lease

## Found by

Design review, then a tester.

## Symptom

An agent is stopped, and its host's clock steps back by an hour. The case sets only a guest's clock, and gives each
agent its own PID namespace.

Expected: the rank waits in its next collective. Got: 35 collectives in 4 s beside its successor. Writes to unprotected
files were not counted; by the code they still wait.

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

`Lease::has_expired` in rank-ipc/src/lease.rs compares only a deadline with `CLOCK_REALTIME_COARSE`.

## Fix

`Lease` also has the time of its grant. A reader whose clock is earlier ends the lease, so that it does not become valid again
when the clock reaches that time. See [rank-lease.md](../rank-lease.md#acknowledged-leases).

## Cost

One more load in each send and collective; not measured.

## Test

Case `backward-clock-step-extends-rank-lease`. The unit test `backward_step_of_the_clock_ends_the_lease_until_the_next_renewal`.
