# Delayed leader suspends all ranks

## Found by

Tester of fixes.

## Symptom

the link of the leader's host gets a round-trip time above 0.45 of the failure timeout T, without loss (0.95 s with the
default T; the case has 2 s with T = 4 s). No --unprotected-directory.

Expected: the ranks continue, as before today's changes (at full speed if the leader is a parity node), or the leader is
replaced. Got: all ranks of all hosts stop for as long as the delay lasts. No fence, no election, no epoch and no
warning. With the default T and a round trip of 0.7 s, the job makes 535 steps in 25 s, against 1,797 on
1c3bbe16.

Frequency: 4 of 4, and 2 of 2 with the default T; control 0 of 1; 4d09dfa5 0 of 1; 1c3bbe16 0 of 3.

## Cause

`LeaseGrantor::grant_lease` (protocol/src/node/lease.rs) subtracts `unconfirmed_time`, which is at least one round trip
to the quorum, and the grant arrives one more round trip after `sent_at`. So it has expired on arrival if 2 RTT > 0.9 T.
Reports, updates and Raft heartbeats still flow, so nobody is silent or cut off. `event_loop.rs` skips `Input::Tick`
while the lease has expired, so no stall is reported and no link is probed.

## Fix

In a job without unprotected directories, the ranks also run for 0.75 failure timeouts from the arrival of each extension, once
extensions have been arriving steadily. A single one that has waited through a pause does not count. A job with such directories
needs the exact deadline. There a node reports a broken link to the leader after 2 failure timeouts of late grants, so the end
with the most such links is fenced. See [rank-lease.md](../rank-lease.md#acknowledged-leases).

## Cost

Without unprotected directories, a lease can end up to one round trip later. With them, a round trip above about 0.4 failure
timeouts costs a node, and a shorter one above about 0.3 slows the ranks down (counted).

## Test

Case `delayed-leader-suspends-all-ranks`. With an `--unprotected-directory` added by hand, it passed after one fence. The unit
test `late_grants_let_the_ranks_run_or_count_as_a_broken_link` covers both kinds of job.
