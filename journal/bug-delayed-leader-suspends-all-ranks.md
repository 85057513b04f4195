# Delayed leader suspends all ranks

## Found by

Tester of fixes.

## Symptom

the link of the leader's host gets a round-trip time above 0.45 of the failure timeout T, without loss (0.95 s with the
default T; the case has 2 s with T = 4 s). No --unprotected-directory.

Expected: the ranks continue, as before today's changes (at full speed if the leader is a parity node), or the leader is
replaced. Got: all ranks of all hosts stop for as long as the delay lasts. No fence, no election, no epoch and no
warning. With the default T and a round trip of 0.7 s, the job makes 535 steps in 25 s, against 1,797 on
/work/test-core.

Frequency: 4 of 4, and 2 of 2 with the default T; control 0 of 1; /work/base 0 of 1; /work/test-core 0 of 3.

## Cause

`LeaseGrantor::grant_lease` (protocol/src/node/lease.rs) subtracts `unconfirmed_time`, which is at least one round trip
to the quorum, and the grant arrives one more round trip after `sent_at`. So it has expired on arrival if 2 RTT > 0.9 T.
Reports, updates and Raft heartbeats still flow, so nobody is silent or cut off. `event_loop.rs` skips `Input::Tick`
while the lease has expired, so no stall is reported and no link is probed.

## Fix

Open. The finder proposes: give a lease that stays expired a consequence: a leader whose confirmed time lags by more
than about T / 4 hands over or is fenced, and a worker whose grants arrive expired reports that (`hears_leader =
false`). Or do not subtract `unconfirmed_time` in a job without unprotected directories.

## Test

Case `delayed-leader-suspends-all-ranks`, which is expected to fail.
