# Figures of release 0.1

Measured with registered state. The current figures are in [the manual](../docs/performance.md).

S is the state of one worker node. [The benchmark](../docs/benchmark.md) defines the figures, and compares
each run's output with an unprotected run. "One host" is an otherwise idle virtual machine with 32 AMD
EPYC cores, where nodes talk over loopback TCP. Stripes have k = 16 and m = 2.

## Beside SCR

One Zen 5 host, one rank per node. SCR 3.1 ran in turn with respare: Reed-Solomon in sets of 16, two
failures, two checkpoints cached in `/dev/shm`. Times are medians in milliseconds, with the worst in
parentheses, over 3 jobs (2 for C).

```sh
respare-bench overview --ranks 16 --state-size 256MiB --steps 60
respare-bench overview --ranks 16 -- target/examples/c_registered_arrays --state-size 256MiB --steps 100
respare-bench overview --ranks 32 --state-size 64MiB --steps 90 --checkpoint-interval 500ms
```

| | Rust, 16 x 256 MiB | C and Open MPI, 16 x 256 MiB | Rust, 32 x 64 MiB | Fortran and Open MPI, 32 x 64 MiB | Target |
|---|---|---|---|---|---|
| SCR: blocked per checkpoint | 1,438 | 1,438 | 714 | 714 | |
| Bare streaming copy | 46 | 46 | 19 | 19 | |
| T1 stall | 34 (877) | 33 (971) | 23 (349) | **34** (38) | 1/15 of SCR, and 1.3 times the copy |
| T2 save time | 222 (412) | 231 (719) | 148 (441) | **248** (404) | 1/4 of SCR |
| T2 checkpoint cost | **418** (537) | **449** (464) | 153 (206) | | 1/4 of SCR |
| The runtime's estimate of that cost | 175 | 168 | | | |
| T3 bytes sent by the busiest node | 1.064 S | 1.063 S | 1.065 S | | 1.094 S |
| SCR: restart after 1 / 2 losses | 2,843 / 3,382 | 2,843 / 3,382 | 1,222 / 1,337 | 1,222 / 1,337 | |
| T4 recovery after 1 kill | 196 (207) | 234 (238) | 107 (206) | 382 (1,240) | 1/6 of SCR; 1/2 with MPI |
| T4 recovery after 2 kills | 236 (251) | 259 (281) | 112 (117) | 253 (262) | The same |
| The program's initialization | 119 | 174 | | 348 | |
| Extra nodes; peak memory of a worker | 4; 3.03 S | 4; 3.03 S | 6; 3.09 S | | |

Bold figures miss their target.

- The worst stalls and saves belong to the second epoch, which waits for the
  [first touch](first-touch.md) of its buffers; this machine needs 1.5 s for 4 GiB. The costs
  at 256 MiB spread that start-up over only 4 to 7 epochs.
- The Fortran job's 32 MPI ranks spin while they wait, so they leave no idle core to the encoding.
- The 32 x 64 MiB columns precede the use of huge pages in a first generation. With it, one Fortran job
  had stalls of 18 to 24 ms, saves of 178 to 206 ms and a recovery of 238 ms.
- SCR's restart excludes detection and uses no extra nodes; respare's recovery runs from the kill.

![The phases of a recovery at 16 x 256 MiB](recovery-timeline.svg)

Blocking mode needs 2.03 S and holds the ranks for the whole save: 487 ms at 16 x 256 MiB on a Zen 3
host, where background mode stalls for 81 ms and saves in 389 ms.

With restart files of 256 MiB on 16 ranks, a save takes 0.8 to 1.0 s after the program's own write.
In the one steady epoch that was timed, respare added 2 ms to a write of 0.4 s. By design, a worker
holds the live state and the files of two epochs; that memory was not measured.

## 1,000 ranks for an hour

One Zen 5 host, 1,000 ranks of 16 MiB on 1,128 nodes, default settings, 12 nodes killed at random times.
[The journal](goodput-hour.md) has the method. `respare-bench goodput --ranks 1000
--duration 1h` runs the same scenario beside an unprotected job.

| | Target | Figure |
|---|---|---|
| T7 goodput | 90% | 90.6% over 63 minutes and 12 kills, against the job's own step time between saves |
| T6 overhead with failures | 5% | 2.8%: a checkpoint costs 0.82 s (0.50 to 1.35) |
| Stall; save time | | 0.27 s (worst 0.41); 1.05 s (worst 1.66) |
| Recovery | | 0.60 to 0.96 s |
| T9 last acknowledgement to commit | p99 of 100 ms | 2.0 ms, worst of 124 5.5 ms |
| T9 false fencings | None in 10 minutes | 0 |
| Extra nodes | | 128 |

Steps between saves took 230 ms in the first five minutes and 246 ms afterwards, for an unknown
reason. Against the former, the goodput is 85%.

Without failures the steady overhead (T6, target 1%) was 0.56% and 0.66%, in one epoch each of two jobs
on a Zen 3 host. Their first three epochs cost 5.3 and 5.9 s. **A third such job fenced 4 live nodes**,
which misses T9; its output was right, and the cause is unknown. With 1,000 nodes, a new leader takes
0.8 s after a kill and 1.1 s after silence (T9, target 4 s; `respare-bench control-plane --ranks 1000`).

## Scaling on one host

`respare-bench overview` on a Zen 3 host; medians of 3 jobs in milliseconds. All nodes share its cores,
so times grow with the total state. [The journal](scale-series.md) has every run.

![Median times by rank count](scaling.svg)

| Layout | Stall | Save time | Recovery, 1 kill | Recovery, 2 kills |
|---|---|---|---|---|
| 1,000 x 16 MiB, one per node | 478 | 1,441 | 1,017 | 1,569 |
| 4,096 x 1 MiB, 128 per node | 203 | 538 | 808 | 1,264 |
| 30 x 16 MiB and 2 x 256 MiB | 43 | 200 | 89 | 264 |
| 1,000 x 4 MiB, 32 per node | 103 | 396 | 381 | 498 |
| 8 x 2 GB (Zen 5, one job) | 110 | 840 | 970 | |

`respare-bench recovery --ranks 32 --state-size 64MiB --failures 42`, three times: 105 kills, among them
kills during encoding and of the leader, caused 91 rollbacks. Their p50 is 151 ms and their p90 176 ms. The
p99 and worst is 2,010 ms, one failure timeout; the second worst is 212 ms. For 21 silent workers the p50
is 1.92 s and the worst 2.03 s.

| | Target | Figure | Command |
|---|---|---|---|
| T10 | 3.05 S + 16 MiB on a worker, or 2.05 S + 16 MiB in blocking mode; flat over 1,000 epochs | 52.7 and 37.0 MiB for S = 16 MiB, flat over 1,494 and 1,193 epochs. **Missed with 128 ranks of 1 MiB per node**: 583 MiB for 406, with the processes' own memory. | `respare-bench memory --ranks 4` |
| T11 | A call with no checkpoint due within 100 ns | 33 to 37 ns from Rust, 66 to 94 ns from C with an input open. **Missed in a process's first 1,024 calls**, which make [a system call](stdout-attribution.md): 350 to 900 ns. | `respare-bench checkpoint-call --ranks 2` |
| T12 | Halo exchange and allreduce within 1.5 times Open MPI 4.1 | From 8 B to 4 MiB: 0.4 to 1.4 times in shared memory, 0.6 to 1.0 times over TCP | `respare-bench communicator --ranks 16` |

## Separate machines

Virtual machines whose traffic passes through tunnels on their own cores, each running `respare agent
... -- respare-ocean --no-files`. Processors differ by up to a factor of 2. The link rate is what the
slowest machine receives while all members of each group of 18 send to each other. Each row is one job
with killed nodes, whose digest equalled that of an unprotected run. Times are in seconds.

| Ranks x state | Stripes | Cores | S | Link, MB/s | S / link | Stall | Save time | Rebuild | Recovery |
|---|---|---|---|---|---|---|---|---|---|
| 128 x 64 MiB | 1 | 4 | 512 MiB | 180 | 3.0 | 0.05-0.07 | 3.0-3.2 | 4.1 | 4.2 |
| 1,000 x 64 MiB | 8 | 4 | 512 MiB | 180 | 3.0 | 0.06-0.08 | 3.1-3.4 | 2.3-3.1 | 2.6-3.2 |
| 4,096 x 16 MiB | 8 | 4 | 512 MiB | 180 | 3.0 | 0.10-0.18 | 3.1-3.6 | 2.7 | 3.1 |
| 16 x 2 GB | 1 | 4 | 2 GB | 180 | 11.1 | 0.40-0.45 | 11.1-13.2 | 10.3 | 10.6 |
| 1,000 x 64 MiB | 8 | 2 | 512 MiB | 119, later 91 | 4.5, 5.9 | 0.11-0.25 | 4.2-9.4 | 3.3 | 3.4 |

Only the last row has [automatic pacing](../docs/data-plane.md), which is
the default. Epochs that touch new memory are left out: the first took 6.4 to 10.4 s at 512 MiB, and the
first three 15 to 23 s at 2 GB.

| | Target | Result |
|---|---|---|
| T5 | Save and rebuild within 1.25 S / link rate | Met on 4 cores, except for the rebuild of 4.1 s (1.36). **Missed on 2 cores**, where saves took 0.95 to 1.6 times that. |
| T8 | At most 20% slower from 1 to 8 stripes | Met: the save time grows by about 6% |
| T6 | Overhead under 5%, and 1% without failures | 4.5% with failures. Without, 0.8%, derived from a cost of 3.6 s and the interval of 451 s that followed. The first three epochs cost 10 to 12 s. |
| T7 | Goodput of 1,000 x 64 MiB, a kill per 5 minutes | 92% over 17 minutes on 2 cores, with a favourable draw; 72% over 10 minutes on 4 cores. The model expects 78 to 83%. |

A checkpoint costs 3 to 6 s here, mostly because the tunnels take about 3 CPU seconds per node and epoch.
[The journal](separate-machines.md) has the profile and the options that were tried.

## Projection

These are not measurements. `respare plan --ranks 4096 --ranks-per-node 32 --state-size 2GB` models
128 workers with 100 Gb/s links and a failure every 3 hours. Its copy rate (50 GB/s) and encoding rate
(1.5 GB/s per CPU) come from the data-path benchmark.

| Projected | Target | 32 CPUs per node | 128 CPUs, copying 150 GB/s |
|---|---|---|---|
| Checkpoint cost | 1.5 s | **3.3 s** | 0.9 s |
| Goodput | 98% | **97.5%** | 98.6% |
| With 169 s of initialization | 96.5% | **96.0%** | 97.1% |
| Overhead without failures | 1% | 0.9% | 0.9% |
| Rebuild | 10 s | 5.1 s | 5.1 s |

Disk checkpoints of 20 minutes give 54%. With 32 CPUs, the copy takes 1.3 s and the encoding's CPU time,
mostly kernel TCP, 2.0 s. A program that lost the whole save time of 7 s would reach 96.4%.

Without pacing, the model predicted saves of 3.2 and 12.1 s and rebuilds of 3.0 and 11.1 s for the 4-core
machines, at 512 MiB and 2 GB. It underestimates the cost on 2 cores: 2.6 s with their encoding rate
of 165 MB/s, for 3.1 to 5.9 s. Given a trial run's cost with `--checkpoint-cost`, it predicts 90% and 76%
for the two goodputs above.
