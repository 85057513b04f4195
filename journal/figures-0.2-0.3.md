# Figures of releases 0.2 and 0.3

S is the state of one worker node. All machines are virtual, with AMD EPYC cores. Unless they say otherwise, the sections from
"One host" to "Separate machines" were measured with 0.2.0. "Current" is the code shortly before ab02e507.

## Checkpoint cost with all CPUs busy

The [scale model](../docs/benchmark.md) has 8 workers of 3 ranks, one CPU and 256 MiB per rank, an allreduce every
millisecond, and links of 390 MB/s per CPU. `respare-bench checkpoint-cost --baseline OLD/respare` runs it; these
figures come from a script with the same workload, network and definition. They are seconds of run time lost per
epoch, on 32 Zen 3 cores with Linux 6.18. The two releases alternated, and each figure is one job. The rows for 0.3 ms
and for the halo exchange had no unprotected job; their reference is the step time between epochs. Those two, and the
rows for Zen 5, 100% and blocking mode, come from a build whose saves had more slices, which costs about 3% more.

| | 0.2.0 | 0.3.0 | 0.3.0's own estimate |
|---|---|---|---|
| 65% of the memory changes | 1.04, 0.80, 0.95 | 0.41, 0.46, 0.42 | 0.43, 0.43, 0.44 |
| The same on Zen 5 with Linux 7.3 | 0.96, 0.98, 0.92 | 0.40, 0.41, 0.67 | 0.44, 0.44, 0.48 |
| 20% changes | 0.40 | 0.28 | 0.28 |
| 100% changes | 1.21 | 0.60 | 0.60 |
| Steps of 0.3 ms | 0.90 | 0.45 | 0.47 |
| Halo exchange, steps of 4 ms, 30% imbalance | 0.72 | 0.35 | 0.43 |
| 16 workers of 1 rank | 0.47 | 0.34 | 0.36 |
| 3 workers of 6 ranks | 1.08 | 0.53 | 0.51 |
| No coupling | not run | 0.34, 0.34, 0.30 | 0.43, 0.45, 0.41 |
| Blocking mode | 1.89 | 0.79 (on Zen 5) | 0.78 |

At 65%, the save takes 0.93 s. The stall is 0.13 s of the cost, and runs at the memory's rate. The encoding takes
0.15 s of every CPU, most of it in the kernel's network stack. The rest is the wait for the slowest CPU in each step.

Real programs change more: ROMS 76% and LAMMPS 80%. On another host with 32 AMD EPYC CPUs, the current code and 64bc346 alternated
three times. The state is random, so nothing packs. Each figure is one job, in seconds.

| | 64bc346 | Current |
|---|---|---|
| Cost of `respare-bench checkpoint-cost --workers 6 --ranks-per-node 4 --changed-fraction 0.78 --imbalance 0.15` | 0.65, 0.58, 0.57 | 0.61, 0.59, 0.59 |
| Median recovery of `respare-bench checkpoint-cost --kills 3` | 0.95, 1.02, 0.99 | 1.00, 1.05, 0.98 |
| 10 steps of `examples/c/unmodified.c` with 96 ranks on one worker; `mpiexec` takes 1.7 to 2.0 | 2.73, 2.89, 2.78 | 3.03, 3.16, 2.71 |

That cost is 4.4 s at 2 GB per rank. An earlier measurement gave 0.67 s, or 5.0 s, which the projection uses.

The gain needs the kernel's network path to run inside the data plane's threads, and a network that serves the
program's packets first. **Through user-space tunnels there is no gain.** Twelve machines with links of 49 to 227 MB/s
ran a halo exchange with 10 workers of 4 ranks and 64 MiB per rank.

| Seconds lost per epoch | 0.2.0 | 0.3.0 | 0.3.0's own estimate |
|---|---|---|---|
| The tunnel shares the ranks' 4 cores | 1.21 | 1.12 | 0.99 |
| The tunnel has 4 other cores | 0.62, 0.65, 0.69 | 0.71, 0.71, 0.81 | 0.81, 0.58, 0.56 |

In the second row, the program mostly waits for messages that queue behind the encoding. 0.2.0 estimated 0.1 s in both.

## Kills during a save

Eight machines of 8 Zen 5 cores ran `respare-bench checkpoint-cost --workers 5 --ranks-per-node 1 --kills 7`, twice
with each release. Every worker's CPU has a rank of 256 MiB. The rebuild takes 0.73 s, of which the link needs 0.69 s.

| Recovery time over 112 kills | Median | 99th percentile | Worst |
|---|---|---|---|
| 0.2.0 | 1.06 s | 1.86 s | 1.99 s |
| 0.3.0 | 1.06 s | 1.64 s | 2.24 s |

On 14 separate machines, the halo exchange survived eight power losses with the right digest, six of them during a
save and one during a rebuild. Its recoveries took 1.6 to 2.1 s.

## First epochs and growing state

16 ranks of 256 MiB ran on 32 Zen 5 cores, and changed every page in each step. Memory is *cold* if the virtual
machine has returned it to its hypervisor. The releases alternated, and each figure is one job, in milliseconds.
[The journal](preallocation.md) has the method and the memory figures.

| | 0.2.0, warm | 0.3.0, warm | 0.2.0, cold | 0.3.0, cold |
|---|---|---|---|---|
| Steady stall | 36-52 | 40-55 | 44-60 | 45-78 |
| First stall | 96, 111, 125, 160 | 56 | 436, 1,597 | 77, 136 |
| Stall after tenfold growth | 110, 125, 153 | 44, 46, 47 | 466, 596 | 69, 87 |
| Stall after a recovery | 92-99 | 42-56 | 109-1,529 | 52-60 |

A job's first recovery took 0.60 to 0.66 s on warm memory and its second 0.33 to 0.34 s, because the kernel needs longer to free the
small pages of the first processes. On cold memory the first took 2.8 to 2.9 s.

## Real models without failures

Each model ran with 4 ranks on 4 cores and default settings for 8 to 14 minutes. The same model ran under `mpiexec` on
the machine's other 4 cores, and the two jobs swapped cores five times a second. Parity nodes and spares shared the
ranks' cores. Each figure is the run time of one job over that with `mpiexec`.

| | One worker, shared memory | Four workers, TCP |
|---|---|---|
| ROMS, 164 MiB per rank | 1.024, 1.024, 1.025 | 1.022, 1.025, 1.029 |
| MOM6, 90 MiB per rank | 1.013, 1.041, 1.060 | 1.053, 1.064, 1.091 |
| MOM6, both jobs with the setting below | 1.011, 1.018, 1.019, 1.024 | 1.011, 1.014, 1.021, 1.026 |

Checkpoints take 1%, and the seven or eight agents about 1% between them.
MOM6 also frees and allocates large arrays in every step, and its page faults depend on the layout of its heap. This
setting stops glibc from returning that memory, which also made MOM6 10% faster under `mpiexec`:

```sh
export MALLOC_TRIM_THRESHOLD_=268435456 MALLOC_MMAP_THRESHOLD_=33554432
```

## One host

16 ranks of 256 MiB on 32 cores, with Open MPI 4.1 and loopback TCP. Two parity nodes and two spares are extra.
Times are medians of three jobs in milliseconds, with their range; the three kinds of job alternated.

```sh
mpicc -O2 examples/c/unmodified.c examples/c/lattice.c -o target/unmodified
respare-bench overview --ranks 16 --steps 100 --digest-only -- target/unmodified --steps {steps} --state-size 256MiB
```

The last column uses `--state-size 166MiB --constant-size 90MiB`.

| | Release 0.1, registered state | Image, all memory changes | Image, 65% changes |
|---|---|---|---|
| Stall | 83 (81-84) | 96 (93-100) | 95 (95-101) |
| Save time | 464 (436-496) | 477 (424-478) | 358 (344-366) |
| Checkpoint cost | 168 (105-205) | 250 (197-342) | 132 (131-144) |
| Sent by the busiest node | 1.06 S | 1.06 S | 0.69 S |
| Recovery after 1 kill | 350 (335-383) | 522 (522-531) | 511 (508-515) |
| Recovery after 2 kills | 388 (384-403) | 489 (439-496) | 469 (432-477) |
| Peak memory of a worker | 775 MiB | 792 MiB | 791 MiB |

This program initializes in 0.2 s. With registered state a recovery repeats the initialization; with an image it does not.
With `--initialization-seconds 60`, three recoveries of one job on a busy host took 1.65, 0.34 and 0.42 s.

## Peers

Each pair ran on one host, one after the other. Both peers write to `/dev/shm`, and need no extra nodes. Their
restart excludes detection.

| | Peer blocks | respare stalls | Peer restarts | respare recovers |
|---|---|---|---|---|
| SCR, Reed-Solomon in sets of 16; 16 x 256 MiB on 32 cores; one job each | 3.1-3.4 s | 57 ms | 3.3-4.3 s | 1.8 s, then 0.34 s |
| DMTCP; 4 x 256 MiB on 8 cores; two jobs each | 1.0-3.2 s | 74-77 ms | 1.7 s | 1.4-1.7 s, then 0.63 s |

On another host, SCR blocked for 1.4 s and restarted in 2.8 s.

## An hour with failures

Four ranks on 4 cores, with a worker killed in every 5 minutes and `--mean-time-between-failures 5m`. The same
program ran under `mpiexec` on the host's other 4 cores. Each protected job has four extra nodes.

| Program | Initialization | Kills | Recovery | Goodput |
|---|---|---|---|---|
| LAMMPS, 256,000 atoms | 30 s | 13 | 0.31-0.36 s | 96.9% |
| The example, 4 x 256 MiB | 30 s | 13 | 0.36-0.51 s | 94.4% |
| The example with registered state, release 0.1 | 30 s | 16 | 31.1-31.6 s | 80.6% |
| ROMS, release 0.3 | | 11 | 0.54-0.97 s | 95.1% |

ROMS lost 2.0 points to checkpoints, 1.9 to recomputation, 0.2 to recoveries and 0.8 between checkpoints.

## Recovery and fencing

On 8 cores, `respare-bench recovery --ranks 4 --failures 240` killed 200 nodes of the example with 64 MiB per
rank. The 168 rollbacks took 297 ms at the median, 629 ms at the 99th percentile and 663 ms at worst. A silent
worker takes the failure timeout longer: 2.15 s at the median of 40.

Over the 2,000 kills of `respare-bench fencing`, a member was fenced within 35 ms, and the leader within 100.4 ms.

## Take-overs

With `respare-ocean --state-size 256MiB` and 3 ranks on 4 shared cores of a loaded host, three runs each had a kill and a `--take-over`:

| Time | Seconds |
|---|---|
| From the kill until all ranks compute | 1.72, 1.34, 1.24 |
| No rank runs during the take-over | 0.61, 0.80, 0.53 |
| That pause, and the work during the epoch and the copy, which the ranks repeat | 4.63, 4.89, 4.04 |

## Cost of an MPI call

Nanoseconds per call that needs no peer, on 8 cores, from `crates/dev/mpi-tests/programs/call_cost.c`.

| | `Comm_rank` | `Type_size` | `Iprobe` | `Allreduce` | `Bcast` | `Sendrecv` |
|---|---|---|---|---|---|---|
| `mpiexec` | 3 | 3 | 33 | 12 | 5 | 73 |
| respare | 10 | 46 | 96 | 88 | 75 | 208 |

Among 4 ranks, a short `MPI_Reduce` or `MPI_Gather` takes 1.2 microseconds longer than under `mpiexec` over shared memory,
and 10 to 15 longer over TCP, because of [the wait that precedes it](../docs/mpi.md).

## Separate machines

The machines have 4 cores. While all sent in a ring, their links carried 25 to 219 MB/s, and 67 MB/s at the median.

Debian's `lmp` ran with 1,024 ranks on 128 workers, 4 parity nodes and 9 spares, with 5.1 GiB of images. It lost
five workers: three to power loss, one to a pause and one to a partition. Its results equalled those of a run
without failures. Epochs took 0.4 to 0.9 s after the first, and all ranks computed 1.3 to 1.7 s after each fencing.

`MPI_Init` took 1.4 s with 64 ranks, 1.9 s with 256 and 2.9 s with 1,024, at 8 ranks per node.

With 64 workers of 128 MiB, a save took 1.33 s at `--stripe-width 16` and 1.46 s at 64; both are medians of 6.
The rebuilds below are from 0.3.0. A rebuild waits for the slowest machine of its stripe.

| Stripe width | Parity nodes | Rebuilds of one job |
|---|---|---|
| 16 | 8 | 0.56, 0.67, 0.68, 0.91 s |
| 64 | 2 | 0.81, 0.91, 0.92 s |
| 64, while two machines got only half their CPU time | 2 | 1.7, 2.7, 3.3, 3.5 s |
