# Transfers that last long

## Problem

On 70 separate machines, a stripe of 64 workers with 4 to 6 GB each needed 20 to 80 s per save, which is 10 to 40 failure
timeouts. Every earlier test had transfers of at most a few timeouts, and the simulator's took at most two.

| Fault | How often |
|---|---|
| The first save was discarded as it completed, after 74 and 82 s | 2 of 2 jobs |
| A finished program waited 24 s for its running save | every time |
| A healthy node was fenced for a "broken link", 7 to 9 s into a save | 3 of 10 saves |

## The simulator's links

`--focus long-transfers` gives each host a link with a third to all of the fastest rate, and shards that take 5 to 300 failure
timeouts. A transfer advances at its slowest participant's rate. Two checks are new: no deadline expires within 8 timeouts of
moving payload, and the final epoch opens within 10 timeouts of the last rank's exit.

| Code | Of 120 schedules: missed deadlines | Late final epochs |
|---|---|---|
| ab02e507 | 37 | 5 more, among those that got so far |
| With the two fixes below | 0 | 0 |

## The discarded save

The deadline is 15 timeouts plus the shard's size over 10 MB/s. Before the first commit, the size came only from workers that
were still encoding. The workers acknowledge before the parity nodes do, so the deadline fell to 15 timeouts in that moment.
An acknowledgement has the size too, and now counts.

## The finished program

Once all ranks have exited, a periodic epoch only delays the final one, which holds all output since the saved epoch. So it is
aborted, if its cut is half a failure timeout old; a shorter save ends as before. The price is that a node's failure between the
abort and the final commit rolls back one epoch further. The epoch is kept if a rank has failed, or if the ranks have ended by a
SIGTERM that may be one node's, since a rollback then follows.

## The fenced healthy node

The cause was unknown, and limiting the links of one host with `tbf` had not shown it. That queue counts bytes, so it always has room
for a SYN or a small packet. A tunnel's queue counts packets. With a `pfifo` of 20 packets under `tbf`, an MTU of 1500, 1.5 MB/s, and 24
workers of 26 MiB with 4 threads each, 5% of the packets are dropped, and the fault shows at once.

A transfer counted as stalled after one failure timeout, whatever it had moved. Each node then probed its whole stripe: about 4,000 new
connections in a stripe of 64, each with a handshake and a ping of 9 KB. Two lost SYNs in a row take 3 s, and one link that was silent for two
timeouts sufficed. That gives the 6 s after which the fences began. In the simulator, a moving transfer now holds the control messages
between a saturated host and random peers for up to 3 timeouts.

| Code | Healthy nodes fenced on one host | Schedules with such a fence |
|---|---|---|
| ab02e507 | 4 in 5 attempted saves, none of which was saved; the fifth missed its deadline | 79 of 120 |
| Payload as progress, and 2 timeouts for retransmissions | 1 in 4 saves and a rebuild | 0 of 650 |
| The same with 4 timeouts | Not measured yet | 0 of 200 |

Each node counts the bytes from each peer that have passed their checksums. It reports them four times per timeout, with the senders
of the latest sample, and has no timer without a transfer. Such a report causes no decision of its own.

| Rule | Reason |
|---|---|
| A node probes nothing while its transfer delivers payload. | A pipeline has bounded buffers, so a broken stream soon stops all of it. The queues then drain, and pings mean something again. |
| The coordinator disregards pings and late leases until 4 timeouts after the last payload of either end's stripe. | The observer may have no transfer of its own. A connection attempt that began in the congestion backs off until it is given up. |
| Damaged data always counts. | Each failed attempt also moves payload. |
| A silent node whose payload its peers verify gets 15 timeouts. So does a destination while its stripe moves. | Its reports share its queue. A dead node sends nothing, so its fence is late only by the buffered data and one sample. |
| While the leader's stripe moves payload, every node gets 4 timeouts. | The leader is usually a parity node, whose link is the fullest. |
| A deadline counts from the last payload. | The payload of a transfer is finite. Its size stays in the deadline, for the cut, the seal and the allocations. |

The price: a link that breaks during a long transfer is judged after 5 timeouts instead of 2 or 3, and a silent worker of another stripe
than the leader's after 4 instead of 1.

Rejected and wrong:

- Excusing only the probe of the stream that has moved. A reducer reads its inputs in turn, so a healthy stream can be idle for many timeouts,
  an incremental epoch leaves some empty, and two parity nodes have none. The direction is used only for the proof that a node runs.
- 2 timeouts for the retransmissions. The one fence that remained had `payload_idle_seconds` 6.0 and `broken_seconds` 2.0, just after a commit.
- Excusing silence in the suspicion itself. A suspect also keeps others from being fenced beyond the stripe's tolerance.

The model fills no queue in a transfer with fewer than 4 sources. If it does, a stripe's only receiver is also its only witness, and its silence still gets it fenced.

## A slow link

All participants of a pipeline have the same rate, so the payload cannot say who holds it. The waits of the reducers could, but they are
transitive: a reducer also waits for healthy peers that wait for the slow one. The speed probes are independent of the transfer, but overstate: a link
at a third of the rate is saturated, and its probe times out. So a node is fenced only if both agree for `--slow-node-timeout`: its probes are 10 times slower than the
median or time out, and the transfer is below a tenth of the median probe's rate. It needs a healthy spare, does not rejoin, and each slot is replaced only once.

A node that holds a transfer by its CPUs is still only drained afterwards. Below about 11 MB/s, the default probes of all links are too near their timeout to differ.

## Spares and refusals

A spare without the workers' launch directory was found by its restore, after a rebuild of 26 s. With a shared file system the claim compares that
directory, and the fingerprint covers the program and its libraries. Without one, the job state now has each first worker's directory, and a spare that has none of
them leaves at the first saved image. The leader of a forming job logs each refusal, so that every agent's notice and the final error name it.
