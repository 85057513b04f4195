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

Open. The finder proposes: After an expiry, renew only once a leader has answered a report that was sent after the
pause.

## Test

Case `pause-then-partition-renews-lease`, which is expected to fail.
