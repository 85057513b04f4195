# Damaged handshake counts as exit

## Found by

Tester of the core.

## Symptom

For some seconds, a switch of the agents' network damages bytes past TCP's checksum. No agent has exited.

Expected: the job waits for up to `--unrecoverable-timeout` and continues, as it does if those segments are dropped (the
control). Got: within about 3 s, every agent exits with status 3: "the coordinator's voters have exited". If only the
COORDINATOR's interface damages 1 in 4 or 1 in 12 segments, it fences the healthy nodes with "its agent exited" (21
times in 41 s, and 5 times in 50 s), stays coordinator, and no epoch is saved (1 run each).

Frequency: 3 of 3; control 0 of 1.

## Cause

`ConnectError::is_peer_gone` (net/src/handshake.rs) is true for `WrongSecret`, `NotAnAgent` and `WrongVersion`, which
one damaged byte of a handshake causes and which no MAC confirms. `rejecting-partition-ends-job` has the same end
through `ECONNREFUSED`.

## Fix

For a member, a wrong magic, version or secret counts as silence. Only a refusal, or an authenticated answer of another
incarnation or job, shows an exit.

## Cost

If a foreign process takes a dead agent's port before any refusal, the fence comes after the failure timeout, and the
loss of a job after `--unrecoverable-timeout`.

## Test

The case `damaged-handshake-counts-as-exit`.
