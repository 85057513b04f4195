# Making bulk traffic yield to the program

**Problem.** An encoding fills every link of a stripe. A tightly coupled program whose halo waits behind
it loses the whole save time, although the encoding runs "in the background".

**Experiment.** `data_path interference --link-rate 250MB --shard-size 64MiB --repeats 3` on a quiet
32-core AMD EPYC virtual machine. Two ranks on two of the 16 workers compute for 1 ms and exchange 16 KiB
while the stripe encodes three times. Each node has a `tbf` link with a 20 ms queue. The node's side
honours socket priorities unless `--fifo` is given; the switch's side never does. An idle step has a p99
of 1.1 ms. Each row is one run of 240 to 1,900 steps.

| Socket priority | Limit | Step p99, ms | Program time lost, ms | Encoding, ms |
|---|---|---|---|---|
| ignored | none | 17.3 | 770 | 336 |
| honoured | none | 12.7 | 547 | 347 |
| ignored | 80% of the link | 2.0 | 157 | 424 |
| honoured | 80% of the link | 1.2 | 77 | 421 |
| honoured | 50% of the link | 1.2 | 104 | 657 |

The lost time includes about 0.05 ms per step that an idle exchange also takes.

**Priority by itself** saves 29% of the lost time and costs nothing measurable, so it is always on. It
cannot empty the switch's queue, where 15 senders meet; that needs a switch that honours DSCP.

**Failed: a token bucket in user space** (commit 36677b7, `pacer.rs`). It admitted one chunk of up to
1 MiB at a time. At a link rate of 125 MB/s the p99 was 10.5 ms without a limit, 15.5 ms at 72% of the
link and 13.1 ms at 48%. The average rate was right, but each chunk left at line rate, and all senders
started with the same reducer. I had expected any rate below the link's to empty the queues.

**Chosen: `SO_MAX_PACING_RATE` per stream**, in proportion to the stream's bytes in the plan. The kernel
spaces single packets, every receiver sees a constant sum, and the user-space timer is gone. At 80% the
program is nearly undisturbed and the encoding takes 21% longer.

## Pacing without a given rate

The agent does not know the rate of the path: an interface's nominal speed says nothing about an
oversubscribed switch. The coordinator therefore derives a duration from earlier encodings
([the rules](#the-resulting-rules)). It is part of the replicated
state, so a replacement node knows it, and all stripes take as long as the slowest, which costs nothing.

**A duration, not a rate.** A rate measured on a small state is bound by latency, and would make a later
large state arbitrarily slow. A duration never exceeds what an earlier encoding took by more than 5%.

**Not built: control by delay within one transfer.** A stream carries 1/17 of a node's traffic, so at
these rates its smoothed RTT lags by about 100 ms, and one node that backs off wrongly slows the stripe.

### Links that only queue

`data_path interference --link-rate 250MB --shard-size 192MiB --repeats 2 --fifo` on an idle 32-core AMD
EPYC virtual machine, with BBR unless noted. S / rate is 805 ms, so T5 allows 1,006 ms. Each run encodes
unpaced and then paced. The lost time is that of both encodings, with about 0.05 ms per step of idle exchange.

| | Runs | Step p50, ms | Step p99, ms | Lost, ms | Encoding, ms |
|---|---|---|---|---|---|
| Unpaced | 4 | 6.4-6.7 | 11.5-18.0 | about 1,500 | 911-921 |
| **Paced to 1.05** | 4 | 1.04-1.08 | 1.7-2.2 | 155-249 | 953-978 |
| The same, with at most 64 KiB unsent | 1 | 1.07 | 2.3 | 397 | 1,023 |
| CUBIC, unpaced | 2 | 7.9-8.1 | 12.8 | about 1,550 | 912-924 |
| CUBIC, paced to 1.05 | 1 | 1.10 | 2.5 | 488 | 966 |
| CUBIC, paced to 1.00 | 1 | 1.60 | 3.6 | 880 | 923 |
| Without `--fifo`: unpaced, paced | 1 | 1.13, 1.07 | 3.1, 2.3 | 350, 232 | 926, 956 |
| `--threads 4`: unpaced | 2 | 1.05-1.06 | 27-29 | about 2,000 | 1,069-2,619 |
| `--threads 4`: paced | 2 | 1.08-1.09 | 7.3-8.2 | about 1,000 | 1,107-1,262 |

The reducer writes its results one after the other, so with a short send queue one paced stream idled
while the other drained. Paced streams now fill their whole socket buffer. With 4 lanes, 68 streams per
node miss T5 on this 20 ms queue, paced or not. These runs predate the last two changes below. One run
of each with the final code, on a host with other load: one lane took 912 ms unpaced and 971 ms paced
(p99 11.5 and 1.8 ms). Four lanes with 768 MiB took 1.16 and 1.29 times S / rate (p99 38 and 5.1 ms), so
part of their excess is the fill of the pipeline, which grows with the lanes and not with S.

### Separate machines

18 virtual machines with 4 cores, `respare-ocean` with 8 ranks each, 3 jobs per row in turn. The cost
comes from rank 0's step times, over the steady epochs. [separate-machines.md](separate-machines.md)
explains why 1.2 s remain on the links without a limit. Times are in seconds.

| Links, S | Encoding | Cost: mean (range) | Worst step | Save time: median (range) |
|---|---|---|---|---|
| 242-576 MB/s, 512 MiB | Unpaced | 1.49 (1.21-2.19) | 0.51-0.62 | 1.98 (1.74-2.41) |
| | First version | 1.25 (1.08-1.59) | 0.32-0.50 | 2.19 (2.07-2.80) |
| Limited to 150 MB/s, 256 MiB | Unpaced | 2.30 (1.97-3.14) | 1.8-2.0 | 2.8 (2.44-4.04) |
| | First version | 1.08 (0.92-1.15) | 0.10-0.12 | 3.2 (2.89-4.22) |
| | **Final**, run afterwards | 1.26 (1.09-1.56) | 0.9-1.0, in a probe | 2.51 (2.28-2.69) |

"Unpaced" is `--max-encoding-rate 1TB/s`. Undisturbed steps take 0.075 and 0.05 s. On the limited links
S / rate is 1.85 s, so no row meets T5; the program's halos use the same link.

**The first version stayed too slow.** Its probe asked for 0.9 times the fastest encoding. Paced
encodings took 9% longer than requested on these machines, so no probe gained 5%, and two unpaced encodings
that happened to be slow fixed the save time at 4.2 s. Probes now ask for 0.8, and steady requests are
shortened by the least observed lag.

## The resulting rules

An encoding at full speed keeps every link's queue full, and the program's messages wait in it. So the
kernel paces each stream of a background encoding (`SO_MAX_PACING_RATE`), at a rate in proportion to
its bytes. The coordinator derives one duration for all stripes from the earlier encodings:

| Background encoding | Duration |
|---|---|
| The first two | Not paced. |
| A probe: the third, and one after every 32 steady ones | 0.8 times the fastest so far. Probes repeat while they gain 5%. |
| Steady | 1.05 times the fastest, scaled with the bytes sent. The request is shortened by the least observed lag, up to 10%. |

The measurement starts again after two steady encodings in a row beyond 1.25 times the fastest, or when
the bytes sent change by more than a factor of 2. Rebuilds, blocking mode, the epochs of a stop or a
drain, encodings shorter than 100 ms, and stripes on one IP address run at full speed.

Pacing removes the wait in queues. It does not remove the CPU time of the network stack, or help a
program that needs much of the link itself.

Each lane asks for socket buffers of 8 MiB / k per stream and direction, at least 512 KiB, and all nodes
of a host together for at most 2% of its available memory. The kernel caps
each at `net.core.rmem_max` and `net.core.wmem_max`. On a fast network, raise both to that size.

## Replaced: the kernel's pacing

The kernel's timers transmit on arbitrary CPUs at arbitrary times. Since bb16144 the durations above become a quota of
bytes per slice, and the first encodings are limited too; see [encoding-slices.md](encoding-slices.md).

## Replaced: durations from earlier epochs

**Problem.** On 64 machines with links of 158 MB/s, a background save cost the program its whole duration. The rules above need
five epochs to settle, and then aim at 1.05 times the fastest save. At that load the senders meet at receivers all the time, so the
queues stay full. A second of cost is worth 45 to 60 s of save time, so the trade was the wrong way round.

**Chosen: half of the rate that a full link has carried** (`rate_control.rs`, `link_monitor.rs`). The last destination probes every
source each 10 ms, and sends the stripe's rate with the probe. The rate starts at 8 MB/s and grows by half every 20 ms while it is used.
A queue that delays every probe of a source for 100 ms proves that a link on that path is busy. So the most that one of those links
has received in that time is a link's rate, and no stall of a thread can fake it. Nothing of this is in the replicated state.

| Option | Result |
|---|---|
| The data streams' own round trips | Not built. A receiver that has unread data delays its acknowledgement for up to 40 ms. |
| The program's step time | Not built. The first epoch has no undisturbed steps before it, and real programs have phases. |
| Each node steers alone | Not built. Once the first nodes slow down, the others see no standing queue, and go on sending in bursts. |
| Probes that are timed by the threads | Not built. A lane sleeps for milliseconds. With the kernel's timestamps, an empty path measures 15 to 90 us under a load of 120. |
| The link's rate from acknowledged bytes, median of the delayed sources | 0.7 to 33 MB/s on links of 20 MB/s, and saves of up to 5 times the links' time. |
| **From arrived bytes, maximum of the delayed links and the monitor's** | 19.6 to 21.0 MB/s, and 6.7 once. A decrease now needs a queue of 400 ms. |

I had expected the senders' view to suffice. It failed in two ways. Delayed acknowledgements first hide bytes and then add them. And
a queue at the parity node delays all probes while the workers' links are nearly idle, so each measurement lowered the rate again.

**Results in turn.** All reducers complete a block at the same time, so a parity node got 16 to 64 blocks at once, whatever the rate.
Between hosts, each reducer now sends its results at another turn of its next block. I did not measure this by itself.

### Results, and what the first version still lost

`measure_stripe.py` with 16 workers of 96 MiB and links of 20 MB/s, on 8 CPUs, alternating with ab02e507 on a host that ran three other
benchmarks. Each figure is one job's, over the links' time. Every finished job's digest was right.

| Epoch | Cost, ab02e507 | Cost, 3e6727e7 | Save, ab02e507 | Save, 3e6727e7 |
|---|---|---|---|---|
| First | 1.08, 1.10, 0.92 | 0.20, 0.48, 0.44 | 1.7-2.0 | 2.1-2.4 |
| Second | 0.95, 1.16, 1.03 | 0.30, 0.36, 0.29 | 1.7-1.8 | 2.2-2.4 |
| Third | below 0 | 0.73, 0.24, 0.38 | 1.5-1.6 | 1.8-2.6 |

ab02e507's third epoch is its probe at 0.8, and its steps between epochs were slow (61 to 110 ms against 53 to 56), so that figure is too low. But
it showed that half the rate does not suffice by itself. With 32 workers and a queue of 10 ms, the cost was 0.5 to 1.0. The probes' round trips,
which the host's load does not affect, showed three causes. These are one job each, with 64 MiB, in its second epoch.

| Change | Delayed probes | Mean delay, ms |
|---|---|---|
| 3e6727e7 | 11% | 2.4 |
| A queue of 30 ms at the known link rate ends a search, without a measurement | 8% | 2.0 |
| The longest period is 2.8 ms in place of 11. The slowest probe of a typical 50 ms falls from 1.5 ms to 0.1. | 10% | 1.9 |
| The same with blocks of one segment (not kept) | 8% | 1.0 |
| Each lane has its own order of turns. Before, queues of 50 ms stood for the first 1.4 s, until the lanes had drifted apart. | 3% | 0.9 |

What remains is the first search of a job, with queues for 0.75 s, and the last results, which queue only at the parity nodes. Once a queue had
raised the link rate to 27.5 MB/s, because a retransmission makes bytes arrive at once. So a rate is now the upper quartile, and must be below the offered one.
Those results are now spread too, since workers can hold parity; I did not measure that by itself.
The cost's estimate is unchanged: it is the previous epoch's slowdown, and the first epoch has none.

**Limits.** Starved lanes do not use their rate, so it grows slowly: with links of 2 GB/s on overloaded CPUs, one job's saves took 2.65, 0.82, 0.90 and 1.10 s,
against 0.95, 1.51, 0.98 and 1.24 with ab02e507. A link that becomes much slower between two epochs first gets the socket buffers' contents at the old rate. A queue of
under 0.3 ms is not seen. The probes have the bulk priority, so a network that serves the program first still gets the slower save.
