# Child of killed agent writes without lease

## Found by

Design review, then a tester.

## Symptom

SIGKILL ends only a worker's `respare agent`. Its wrapper has a background loop that appends to an
`--unprotected-directory`.

Expected: the loop waits or is killed, as it waits when the agent is stopped. Got: it goes on beside its successor; 191
lines in the first run.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`wait_for_lease` in preload/staging/src/lease.rs proceeds when `request_lease` fails, here with a refused connection.

## Fix

`wait_for_lease` repeats a failed request, and a refused connection ends the process with SIGKILL, as its agent would have. A
process learns from `RESPARE_LEASE_SUFFIX` that it needs a lease. Before, it took a refusal of its first connection for a job
without the service, so every new program of the orphan wrote freely. See [rank-lease.md](../rank-lease.md#acknowledged-leases).

## Cost

Every worker listens on one more socket, because a restored rank can come from an agent with other unprotected directories. Every
process saves one connection attempt.

## Test

Case `child-of-killed-agent-writes-without-lease`.
