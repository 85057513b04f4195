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

Open. The finder proposes: Count the lease from the sending time of the last report that the leader has acknowledged,
not from the arrival of any update.

## Test

Case `one-way-partition-extends-lease`, which is expected to fail.
