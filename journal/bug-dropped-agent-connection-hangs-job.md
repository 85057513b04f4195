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

Open. The finder proposes: Send heartbeats on the exchange's links, and fail one that stays silent for several failure
timeouts while the control plane hears its peer. An outage of the whole network must keep its 6 failure timeouts without
a rollback (F8).

## Test

Case `dropped-agent-connection-hangs-job`, which is expected to fail.
