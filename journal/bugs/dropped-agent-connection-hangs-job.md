# Dropped agent connection hangs job

## Found by

Tester of the core.

## Symptom

The network silently drops one established connection between two workers' agents, as a firewall does that has forgotten
an idle flow, or a bonded or multipath link with one dead path. It is the exchange's, which is idle between epochs. New
connections work.

Expected: a rollback within some failure timeouts, as after a reset of that connection. Got: the ranks stop at their
next file call, no epoch is saved, no node is fenced, and `status` shows a running, protected job. Only the kernel's
retransmission limit, about 15 minutes, can end that.

Frequency: 3 of 3; control 0 of 2.

## Cause

`Link::new` (net/src/exchange/link.rs) sets neither `TCP_USER_TIMEOUT` nor a keepalive, unlike the control, transfer and
rank connections. `allgather` has no timeout, and a worker that has contributed to a seal stays frozen after the epoch's
abort (staging/src/rounds.rs). The link probes use other connections, and succeed.

## Fix

The links of the exchange have a `TCP_USER_TIMEOUT` of 15 failure timeouts. A waiter needs no keepalive, since its peer
fails when it sends.

## Cost

An outage of over 15 failure timeouts during an exchange costs a rollback, also if MPI uses another network.

## Test

Case `dropped-agent-connection-hangs-job`.
