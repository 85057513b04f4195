# A channel that lost all packets hung the job

## Found by
tester of the C, Fortran and Rust APIs

## Symptom
No progress and no event.

## Cause
The TCP connections between ranks had no timeout.

## Fix
The agent enables keepalive probes, with a limit of 10 failure timeouts. A sleeping rank applies the same limit to unacknowledged data, from `TCP_INFO`. `TCP_USER_TIMEOUT` was rejected, since it also ends a connection whose receiver has a full buffer.

## Cost
A sleeping rank wakes once per second; a network outage of 10 failure timeouts now causes a rollback.

## Test
The case `rank-channel-without-timeout`.
