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

The claim of a running job's directory is repeated after an outage error, for up to `--unrecoverable-timeout`. See
[file-errors-design.md](../file-errors-design.md).

## Cost

Such a node counts as a spare meanwhile. If it gets a role, it delays the next choice by 5 failure timeouts.

## Test

The case `rejoin-during-file-system-errors-exits-agent`.
