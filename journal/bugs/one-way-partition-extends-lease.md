# One way partition extends lease

## Found by

Tester of the core.

## Symptom

The outgoing packets of a worker that is no voter are dropped, while its rank appends to an `--unprotected-directory`.
Default timeouts.

Expected: the old rank makes no write after its successor's first. Got: 35 to 82 further appends, for up to about 0.9 s,
between those of the successor.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`probe_suspects` (node/leadership.rs) sends updates to the silent node from half the timeout on, and `handle_update`
sets `leader_heard_at` for them. So its lease ends a second after its fence (inferred from the code and the delay).

## Fix

The lease counts from the sending of the last report that the leader has received and answered. An update to a silent node repeats
the old deadline. See [rank-lease.md](../rank-lease.md#acknowledged-leases).

## Cost

Ranks wait after 0.55 to 0.9 failure timeouts without a leader, instead of one (counted).

## Test

Case `one-way-partition-extends-lease`. The simulator checks that two incarnations of a worker never hold exclusive leases at
once.
