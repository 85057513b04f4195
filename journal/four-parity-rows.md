# Four parity rows on the same nodes

## Problem

In a public trace of 400 nodes over 348 days (InfiniteHBD), 14 of 506 bursts of faults take 3 to 14 nodes within 60 s. Replayed on random nodes, 0.78%
of the failures exceed two stripes of 64 + 2, which ends one run in seven with 20 failures. One blade of four nodes ends any job with one stripe.

| Layout for 128 workers | Extra nodes | Unrecoverable failures |
|---|---|---|
| 2 stripes, 2 rows | 4 | 0.78% |
| 2 stripes, 3 rows on nodes | 6 | 0.26% |
| 1 stripe, 4 rows on nodes | 4 | 0.38% |
| 2 stripes, 4 rows on nodes | 8 | 0.09% |
| **2 stripes, 2 rows on nodes and 2 on the workers** | 4 | 0.09% |

`plan` computes these from the trace's sizes with a hypergeometric distribution, within 15% of the replay. It prints that risk beside the one of
its own failure model, since most of the trace's bursts have an unknown cause.

## Decision

[The workers could already hold rows](parity-on-workers.md) whose nodes were lost. An *extra* row is a slot that never gets a node. `parity_count` now
means only the nodes; the rows decide the tolerance, and the voters are twice the rows plus one.

| Rule | Reason |
|---|---|
| Spares never fill an extra row. | The job would use them up. |
| Vacant rows get the workers' memory first, and only they can force blocking mode. | An extra row is not worth a longer stall. |
| A stripe without its extra rows is not degraded. | It could never drain a node. `status` and a warning give the true tolerance. |
| The first epoch has none. | The pieces are planned from the saved shard's size. The second epoch opens at once, so a job has one more full save. |
| The epoch before a handover has none. | A handover copies no pieces. The tolerance is 2 until the next epoch, which opens at once. Both are sent in full. |
| The options decide on the extra rows, before failure domains narrow the stripes. | All agents need the same number of voters and seeds. |

## Cost

Incompressible images, 78% changed, on one host over loopback. CPU seconds are those of all data-plane threads; ranges are over three jobs with three saves
each, alternating, on an idle host with 32 cores. The last row is one job each on 4 shared CPUs.

| Job | | `--parity 2` | Extra rows | Ratio of medians |
|---|---|---|---|---|
| 64 x 384 MiB, background, P = 8 | Bytes sent | 306 MiB | 324 MiB | 1.06 |
| | Save, CPU | 14.0-18.0 | 21.8-24.3 | 1.46 |
| | Save, seconds | 1.4-2.5 | 2.1-2.3 | 1.5 |
| | Rebuild, CPU | 19.5-22.3 | 22.7-25.6 | 1.06 |
| | Rebuild, seconds | 1.9-2.8 | 2.3-2.6 | 1.15 |
| 32 x 32 MiB, background, P = 8 | Save, CPU | 1.3-1.8 | 1.9-2.4 | 1.55 |
| | Rebuild, seconds | 0.13-0.22 | 0.20-0.22 | 1.5 |
| 32 x 96 MiB, blocking, 1 thread | Save, CPU | 3.9-4.5 | 4.3-4.7 | 1.06; 1.02 with `--parity 4` |
| | Rebuild, seconds | 1.35 | 2.44 | 1.8 |

With 32 workers of 50 MiB on links of 12 MB/s, a full blocking save took 9.2 s instead of 7.3, and a rebuild 8.8 s instead of 6.8; one job each.

1,000 workers of 16 MiB on one host saved their first epoch, which has no extra rows, in 3.6 to 4.1 s, and the next two in 5.3 to 8.5 s; three jobs.

**The aim of 1.1 times the cost is missed at these sizes.** Four rows cost little. A profile puts the rest into small messages: each codeword is a transfer of its own, which
opens, checks and closes a stream per peer and thread. That is at most 65 us per stream and codeword, and does not grow with the shard. On a link, each codeword is also a barrier,
and a parity node receives P / (P - 1) shards. For 64 GB, 32 threads and P = 32, this projects to 4 CPU seconds on top of about 41 x 1.06, so 1.15 times the encoding
and 1.1 times a checkpoint's cost. That is not measured, and `plan` omits it.

It is the default nevertheless: where the ratio is large, the difference is a tenth of a CPU second per node and epoch, and it makes a lost run 8 times rarer.

## The control plane

`measure_loads` of the simulator, changed to 256 ranks per node, stripes of 128 and two extra rows, counts this for the busiest node in the second epoch. It is one run per size, without faults.

| Workers; ranks | Messages | Bytes | Reports read |
|---|---|---|---|
| 128; 32,768 | 8,257 | 2.5 MB | 61,000 |
| 256; 65,536 | 15,194 | 2.7 MB | 183,000 |
| 512; 131,072 | 31,167 | 4.0 MB | 455,000 |

Messages and bytes grow no faster than the job. The reports that the leader's decisions read grow 2.5 to 3 times per doubling; the cause was not examined.

## Not built

- All codewords in one transfer, with a matrix per segment index. It removes the fixed cost and the barriers.
- A handover that copies pieces, and a first epoch with pieces from a forecast. Both would keep the tolerance at 4.
- A rebuild looks for [a slow source](slow-sources.md) within each codeword, which must last 0.2 s for that.
