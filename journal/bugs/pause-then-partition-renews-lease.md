# Pause then partition renews lease

## Found by

Tester of the core.

## Symptom

A worker is paused and cut off, is replaced, and continues while it is still cut off. Its rank appends to an
`--unprotected-directory`.

Expected: at most one further write. Got: 96 to 99 further appends between those of the successor.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`LeaseRenewer::renew_leases` (supervisor/src/lease.rs) renews one tick after an expiry, and `Node::advance_clock` omits
the pause, so `is_cut_off` stays false for the rest of a failure timeout.

## Fix

Only a leader's answer to a report extends the lease, and its deadline is on the clock that includes pauses. See
[rank-lease.md](../rank-lease.md#acknowledged-leases).

## Cost

After a pause, the ranks wait for one report and its answer (counted).

## Test

Case `pause-then-partition-renews-lease`. The simulator checks that two incarnations of a worker never hold exclusive leases at
once.
