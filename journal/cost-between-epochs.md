# The cost between epochs

## Problem
Without failures, MOM6 took 0.99-1.23 and ROMS 0.95-1.11 of `mpiexec`'s time, and checkpoints explained one point.
The jobs had run one after the other, on virtual machines whose speed drifts by 10% and more.

## Method
Both jobs run at once on a machine of 8 cores, 4 ranks on 4 cores each, and a script swaps the two sets of cores every
0.2 s. All of respare's nodes (two parity nodes and two spares too) share their job's cores. One worker is compared with
shared memory, and four workers with `--mca btl self,tcp`. Every finished pair had identical files and energy lines.

| Control: `mpiexec` against itself | Ratio |
|---|---|
| ROMS, 40-70 s, the jobs always started and moved in the same order | 0.994-1.020, mean 1.006 of 6 |
| The same in random order | 0.998-1.005, mean 1.002 of 4 |
| MOM6, 35 s | 0.94-1.05, mean 0.99 of 12 |

The job that starts later also gets the memory that the virtual machine has never touched, which cost it up to 2
CPU-seconds. So the script touches 24 GiB before each pair; the two hours of 6633e14 below began without that.

## Jobs of 10 to 16 minutes, default settings
| | d518e35 | 3a6d4b7 |
|---|---|---|
| ROMS, one worker | 1.021, 1.026, 1.026 | 1.024, 1.024, 1.025 |
| ROMS, four workers | 1.023, 1.024 | 1.022, 1.025, 1.029 |
| MOM6, one worker | 0.998, 1.037, 1.052 | 1.013, 1.041, 1.060 |
| MOM6, four workers | 1.054, 1.055, 1.069 | 1.053, 1.064, 1.091 |

The target of 1.01 is missed. ROMS's 2.5 points are:

| Points | Cause | Evidence |
|---|---|---|
| 1.0 | Epochs, by design: the interval is 110 times the cost | The sum of `cost_seconds`. At an interval of 3 s, four pairs lost 6.0-9.9 s in 18-19 epochs against `never`, with the first touches; the estimate was 0.34 s each. |
| 1.0 | Idle agents: 7 or 8 of them on the ranks' 4 cores | Each wakes 25-50 times a second for about 80 us. `--failure-timeout 30s --slow-node-timeout never` gained -0.2 to 1.6%, mean 1.0 of 6. I left out two pairs (-3.7, -4.9%) that probably had the late start described below. |
| 0.05 | Start and end | 0.3 s in jobs of two steps |
| 0.4 | Not separated | The first touch of the buffers takes 2-3 CPU-seconds beside the ranks, which no estimate includes. 2,140 wrapped calls per step compute to 0.1. |

## MOM6 and the heap
MOM6 allocates and frees its work arrays in every step, and glibc returns the top of the heap each time. How much it returns
depends on where the long-lived blocks happen to lie: ranks had 10,000 to 1,900,000 page faults in 35 s. That is the
spread of the control, and it explains most of the long jobs:

| Millions of page faults, `mpiexec` and respare | 83, 84 | 71, 77 | 57, 77 | 61, 77 | 62, 84 | 62, 77 |
|---|---|---|---|---|---|---|
| Ratio | 1.013 | 1.041 | 1.053 | 1.060 | 1.064 | 1.091 |

A guess, not tested: under `mpiexec` the library's own late allocations pin the top of the heap, and under respare they are in
the lower half. With `MALLOC_TRIM_THRESHOLD_=268435456 MALLOC_MMAP_THRESHOLD_=33554432`, faults fall to 0.1 million and
plain MOM6 is 9 and 11% faster. With it in both jobs (12c66be, 8 to 14 minutes), the ratios were 1.011, 1.018, 1.019 and 1.024 with
one worker, and 1.011, 1.014, 1.021 and 1.026 with four.

I did not make that a default, although it would probably put MOM6 below 1.0. Large blocks would come from reused memory instead of
fresh zeros, which changes the results of a program that reads what it has not initialized. Images would also grow by the retained heap.

## The one change: lanes on a busy host
The nodes of `respare run` divided the CPUs, which left one lane each. That lane preempts one rank, and all ranks wait
for it. Time at an interval of 3 s, over that with one lane per node:

| Variant | ROMS, four workers | Others |
|---|---|---|
| Four lanes (chosen) | 0.946, 0.954, 0.963; the estimate fell from 0.36 to 0.25 s | One worker: 0.908, 0.926, 0.930, 0.965. MOM6: 1.002, 1.007 |
| Two lanes | 0.965, 0.986, 1.007, 1.051 | |
| Four lanes in slices at 400 MB/s | 1.026, 1.048 | |
| Ranks at niceness 19 | 1.027, 1.054 | |
| Bound ranks | 0.968-1.016, mean 0.994 of 6 | |
| No `sched_yield` | 0.984, 1.010, 1.014 | |

Without failures this shortens the interval and leaves the overhead. It was measured only with 4 cores.

## Wrong guesses
- **`sched_yield` in the waiting loop.** Without it and without epochs, six pairs took 0.997-1.024. It only fills time that is waiting anyway.
- **Staging.** ROMS without epochs took 1.007-1.023 in jobs of a minute, and 1.005-1.015 with `--no-stage-relative-paths`.
  MOM6 took 1.020 and 1.016 (means of 15 and 13).
- **Binding.** Bound ranks under `mpiexec` took 0.98-1.02 of unbound ones.
- **Slower computation.** In profiles of whole pairs, the models' own code had the same samples within 1%.
- **The waits before rooted collectives.** They double these calls, but the models make too few. Medians of three jobs of 4 ranks, in us:

| `mpiexec`, respare | `Barrier` | `Allreduce` | `Bcast` | `Bcast`, 32 KiB | `Reduce` | `Gather` | `Sendrecv` | `Sendrecv`, 1 MiB |
|---|---|---|---|---|---|---|---|---|
| Shared memory | 0.9, 1.5 | 1.0, 1.0 | 0.6, 1.1 | 12, 15 | 0.8, 1.9 | 0.7, 2.0 | 0.4, 0.5 | 155, 99 |
| TCP | 30, 30 | 27, 26 | 16, 16 | 23, 42 | 18, 28 | 20, 34 | 13, 13 | 371, 328 |

## ROMS with a worker killed in every 5 minutes
Four workers, `--replace-nodes --mean-time-between-failures 5m`. The points come from the event log: the sum of
`cost_seconds`, the time from each restored cut to its kill, and the time from each kill to `recovery_completed`.

| Commit | Minutes | Kills | Goodput | Epochs | Recomputation | Recovery | Rest | Output |
|---|---|---|---|---|---|---|---|---|
| 6633e14 | 70 | 14 | 94.6% | 2.4 | 2.3 | 0.3 | 0.4 | Identical |
| 6633e14, by steps | 66 | 13 | 93.8% | 2.4 | 3.2 | 0.3 | 0.3 | Stopped unfinished |
| d518e35 | 58 | 11 | 95.1% | 2.0 | 1.9 | 0.2 | 0.8 | Identical |
| d518e35, by steps | 59 | 12 | 94.9% | 2.3 | 2.6 | 0.3 | -0.1 | Stopped unfinished |
| 3a6d4b7 | 31 | 6 | 96.7% | 2.1 | 1.6 | 0.2 | -0.6 | Identical |

The target of 96% is missed in every full hour. The half hour had lucky kills, 4.9 s after a cut on average where 6.4 is expected. At a cost of 0.22 s, Daly's optimum alone loses 3.8 points; 96% needs about 0.13 s. Up to
d518e35 the first epoch after each recovery stalled for 0.6-1.0 s; with 3a6d4b7 it takes 0.04-0.07 s.

## Left
- An idle agent wakes twice per timer, apparently because tokio's wheel cascades above 64 ms. On separate machines each node has one
  agent, but their wake-ups do not coincide, so a large job with short steps may lose more than these did. That is not measured.
- One start took two Raft ticks from the election to the job's identity: 3 s with `--failure-timeout 30s`.
- `--snapshot regions` was not timed, because these models register nothing.
