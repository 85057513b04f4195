# Rejoin during file system errors exits agent

## Found by

Tester of the core.

## Symptom

One worker's mount returns EIO until 3 s after its fence. The same happens to any healthy node that is fenced, or joins,
during errors of the whole file system.

Expected: the agent rejoins as a spare once its mount works. Got: it exits with status 2 at once, so each brief mount
fault removes a node from the job permanently.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

The new incarnation's `claim_directory` fails once, and `Membership::handle_claim` (protocol/src/node/membership/mod.rs)
turns every error into `GaveUp(Misconfigured)`. The simulator's claim has no such error (inferred).

## Fix

Open. The finder proposes: Retry a claim after an outage error, and do not assign the node until it has its token (see
parity-node-with-blocked-claim-stops-epochs).

## Test

Case `rejoin-during-file-system-errors-exits-agent`, which is expected to fail.
