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

Open. The finder proposes: Once the service has been present, a failed request must wait or end the process.

## Test

Case `child-of-killed-agent-writes-without-lease`, which is expected to fail.
