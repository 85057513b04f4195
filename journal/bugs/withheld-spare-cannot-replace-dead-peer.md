# Withheld spare cannot replace dead peer

## Found by

Tester of the core.

## Symptom

The link between two workers breaks. One is fenced, the parity node replaces it, and it rejoins as the only spare. After
`redundancy_restored`, the other end of that link dies.

Expected: the idle spare, which reaches every live node, replaces it. Got: status 3 at once, "no node is left for their
ranks", although `status` showed one tolerated failure.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`get_spares` withholds the spare until `verify_links` (node/links.rs) has reached the other end. That dead node stays a
member, because `can_replace` finds no spare for it.

## Fix

A withheld spare need not reach the members that the outage lists as unreachable, and the job does not end at once while
such a spare lives. See [job-loss-design.md](../job-loss-design.md).

## Cost

That recovery takes about one more failure timeout.

## Test

The case `withheld-spare-cannot-replace-dead-peer`.
