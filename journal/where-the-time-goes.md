# Where the time goes

The main job has 4,096 ranks of 2 GB, which is 8 TB. Its unit is a stripe of 64 workers.

## A stripe on 70 machines, at ab02e507

64 workers and 2 parity nodes, with 4 cores and 16 GiB each. Two ranks of 2 GB per worker are 257 GB, and three are 385 GB. The traffic passes through
user-space tunnels on those cores, and the hypervisor took up to 47% of the worst machine. Plain TCP among all of them moved 158 MB/s each, measured once; the transfers' limits use that, and the cut's is the fastest rank's copy.
Two jobs ran to their end, through seven replaced workers, and gave the right digest. A third was stopped for a mistake in its set-up.

| Seconds | Limit | 50% | 90% | Last | The program loses | Median host: user, kernel, idle |
|---|---|---|---|---|---|---|
| Cut, background | 0.1 | 0.6-0.9 | 0.7-1.0 | 0.9-1.9 | | |
| Save of 78%, background | 20 | 19.3, 21.9 | +0.02 | +0.08 | **17.6, 15.9** | 11%, 60%, 23% |
| Save of 100%, background | 26 | 23.6, 25.2 | +0.02 | +0.06 | **21.2, 22.6** | 9%, 62%, 23% |
| Save of 78%, blocking, 3 ranks | 30 | 26.0, 37.9 | +0.02 | +0.09 | 27.4, 39.0 | 5%, 30%, 61% |
| Rebuild | 25 | 22.0, 25.6, 29.0, 29.4, 36.4 | +0.01 | +0.03 | 0.5 more | 13%, 54%, 29% |
| Rebuild of two, 3 ranks | 38 | 49.9 | +0.02 | +0.05 | 0.7 more | 18%, 68%, 10% |
| Rebuild, one source at 62 MB/s | 25 | **91.1** | +0.01 | +0.04 | | 13%, 45%, 40% |

No time went to a disk. The kernel's share includes the ranks' polling. A transfer is one pipeline, so the slowest machine sets everybody's pace, and no tail shows.

| Fault | Evidence |
|---|---|
| A healthy node is fenced during a save | 3 of 10 background saves, 7 to 9 s in, for a "broken link" to 2 to 5 nodes. One such node had lost up to half of its CPU time to the hypervisor, and was moving over 100 MB/s each way. Not reproduced on one host. |
| A first save of over 30 s is discarded as it completes | 2 of 2, after 74 and 82 s. By reading: `decide_open_epoch` takes the size from the nodes that are still encoding, so the deadline collapses once the workers have acknowledged. Not reproduced on one host. |
| A background save costs its whole duration | The median step grows from 0.05 s to 0.13-0.57 s. `measure_stripe.py` shows the same without tunnels. |
| The first estimates of that cost are a fifth of it | 3.4 to 4.5 s, against 17.6 to 22.6 s |
| A rebuild waits for a slow source that it does not need | The stripe had 65 sources, and needs 64. |
| A finished job waits for its running save | 24 s |
| A spare that cannot restore is found only after its rebuild | It lacked the working directory. That cost 26 s, and a second rebuild. |
| "waiting for more agents" omits that 12 were refused, and why | Only their own stderr says so. |

## Output and the checkpoint cost, at 8d7f0873

ab02e507 and 8d7f0873 alternated three times on an idle host with 32 CPUs. Every run left the files of `mpiexec`. [The manual](../docs/performance.md#output) has the
parameters. The limit of each wall time is `mpiexec`'s. Bytes are medians, per byte that the program writes. The stripe above has not run again.

| Scenario | Wall time over the limit, before | After | Written | Read | Longest time between epochs, s |
|---|---|---|---|---|---|
| `none` | 0.99, 0.98, 1.05 | 1.00, 1.07, 1.04 | | | 3.6 to 3.7 |
| `restart` | 1.62, 1.57, 1.61 | 1.07, 1.02, 1.00 | 1.18 to 1.02 | 1.00 to 0 | 27.0 to 15.1 |
| `shared_restart` | 6.26, 6.25, 6.29 | 1.04, 1.09, 1.05 | 2.72 to 1.02 | 1.61 to 0 | 56.8 to 15.4 |
| `history_kill` | 2.05, 2.05, 2.05 | 1.91, 1.91, 1.88 | 3.71 to 3.32 | 2.85 to 1.52 | 10.1 to 10.0 |
| `logs_and_status` | 2.49, 2.53, 2.52 | 1.39, 1.38, 1.34 | 6.04 to 7.50 | 4.53 to 5.70 | 11.6 to 4.1 |
| `means` | 1.70, 1.74, 1.81 | 1.26, 1.26, 1.26 | 2.60 to 2.27 | 1.18 to 0.04 | 5.3 to 4.8 |
| `preallocated` | 2.22, 2.22, 2.21 | 1.39, 1.39, 1.37 | 2.22 to 1.65 | 0.80 to 0.04 | 6.9 to 5.2 |
| `alternating` | 3.27, 3.05, 3.24 | 2.10, 2.08, 2.07 | 2.89 to 2.60 | 0.97 to 0.01 | 8.2 to 5.5 |
| `server` | 1.52, 1.43, 1.44 | 1.20, 1.18, 1.21 | 1.00 to 1.03 | 0.57 to 0.04 | 5.1 to 4.5 |

- A closed restart is at its limit. The worst ratios are those of files that stay open or are overwritten, whose bytes are still written two or three times.
- The recovery of `history_kill` took 3.66, 3.70 and 3.72 s before, and 1.96, 2.05 and 1.90 s after. It still copies every open file.
- `logs_and_status` moves a quarter more bytes than before. The cause was not traced.
- The scale model's checkpoint cost was 605, 780 and 625 ms before, and 655, 665 and 662 ms after. The second run waited 18 s for its host, so the cost has probably
  risen by 6%. The stall and the save time have not. The cause was not traced.

## One machine

The remaining sections ran on **one machine**: a virtual one with 32 AMD EPYC
CPUs, 128 GiB and Open MPI 4.1.4, otherwise idle. All "nodes" are processes on it. They share its memory bandwidth, their network is
loopback TCP, and none is slower than another, so the tails are shorter than a cluster's.

## Method

`crates/dev/bench/time-profile/time_profile.py` runs the lattice of `examples/c` under `mpiexec`, and then under respare. It kills one worker
after the third epoch, and fails unless both runs print the same digest. The state is chaotic, and every step rewrites it.

- **Times** come from the ranks' own clocks and from the agents' debug log. A phase ends per rank, or per node for a transfer.
- **CPU shares** are of all 32 CPUs, from the start of the phase until 90% have finished, sampled every 50 ms. *Computing* is the ranks' CPU time
  between their MPI calls. *Coding* and *sending* are the agents' user and system time; the latter includes their page faults. *Other* is the rest:
  ranks that initialize, spin in MPI, copy their state, start or exit. *Idle* includes the CPUs that have no rank.
- **Limits** use two rates that the script measures first, on all CPUs: `memcpy`, and loopback TCP. A cut reads the state once, and the copy of a
  blocking epoch copies it once. An encoding sends the changed bytes once. A rebuild reads one shard per worker. A recovery is a rebuild and a copy.

## Ranks of 2 GB

```sh
python3 crates/dev/bench/time-profile/time_profile.py --ranks 24 --state-size 1908MiB --steps 30 -- --spares 1 --checkpoint-interval 4s
```

That is 24 workers, 2 parity nodes and a spare, with 48 GB of state. respare gives each of the 27 nodes an equal share of the memory, and that
share holds two copies of a rank, so it chooses blocking mode. At the peak 32 GB were still available; a few more ranks would have needed packed snapshots, and
were not tried. The interval is about 80 times shorter than a real job's, so that a short run has several epochs.

The table is the median of three runs at 3177ae91. `memcpy` moved 68 GB/s and TCP 27 GB/s. Times are seconds from the instant in the second column.

| Phase | From | 50% | 90% | Last | Last, all runs | Limit | Computing | Coding | Sending | Disk | Idle | Other |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Processes run | launch | 0.39 | 0.41 | 0.41 | 0.28, 0.51, 0.41 | | 0% | 0% | 3% | 0% | 87% | 9% |
| First step begins | launch | 2.63 | 2.70 | 2.70 | 3.02, 2.84, 2.70 | 2.7 (`mpiexec`) | 4% | 0% | 14% | 0% | 25% | 57% |
| Cut | opening of epoch | 1.99 | 2.00 | 2.08 | 2.20, 1.94, 2.08 | 0.71 | 46% | 1% | 2% | 0% | 27% | 24% |
| Encoding | end of cut | 2.46 | 2.46 | 2.47 | 3.04, 2.55, 2.47 | 1.38 | 0% | 16% | 79% | 0% | 3% | 2% |
| Copy | commit | 1.08 | 1.08 | 1.08 | 1.16, 1.04, 1.08 | 0.71 | 0% | 1% | 15% | 0% | 25% | 58% |
| Processes run again | kill | 2.24 | 2.26 | 2.28 | 2.23, 2.12, 2.28 | | 0% | 5% | 25% | 0% | 13% | 56% |
| Rebuild | kill | 3.21 | 3.22 | 3.22 | 3.07, 2.87, 3.22 | 1.79 | 0% | 7% | 28% | 0% | 10% | 55% |
| Ranks compute again | kill | 4.45 | 4.46 | 4.46 | 4.43, 4.20, 4.46 | 2.50 | 1% | 5% | 20% | 0% | 20% | 54% |
| Last step ends | launch | 49.4 | 49.4 | 49.4 | 55.0, 49.2, 49.4 | 34 | 32% | 5% | 21% | 0% | 19% | 23% |

| | 4d09dfa5 | 3177ae91 |
|---|---|---|
| Whole job | 64.9, 60.5, 57.2 | 59.7, 49.9, 50.1 |
| The same steps under `mpiexec`, in the same runs | 42.3, 31.1, 28.9 | 32.0, 28.2, 27.8 |
| Their computation alone | 23.2, 21.7, 21.5 | 22.4, 21.5, 21.2 |
| Saved epochs | 4, 6, 6 | 6, 5, 5 |
| Typical step | 0.96, 0.98, 0.97 | 0.98, 0.83, 0.84 |
| Slowest of the 30 steps, which has the recovery | 9.8, 8.5, 8.2 | 8.3, 7.7, 8.0 |
| From the kill until all ranks compute | 5.95, 4.60, 4.39 | 4.43, 4.20, 4.46 |

The two commits alternated. The first run of 4d09dfa5 waited 132 CPU seconds for its host, and the others under 2.

The job's limit of 34 s is its computation (21.2 s), five encodings and copies (2.09 s each) and one recovery (2.5 s). It took 1.5 times that.

- **The machine was busy, and there is no long tail:** at most 0.09 s lie between 90% and the last. Every step ends with an allreduce, and a transfer
  is one pipeline, so all finish together. The log does not name the node of a transfer, so the last one of a cut is not identified.
- **A cut takes 2.9 times its limit,** but the ranks compute during most of it. It waits for an MPI call that all can reach, and a step takes 0.84 s.
- **The encoding is bound by the kernel's network stack,** at 1.8 times the limit.
- **A recovery takes 1.8 times its limit.** Half of it passes before the new processes run, while 56% of the CPUs work outside the agents. That is
  probably the kernel freeing the 46 GB of the old ranks; it was not profiled.

Nothing broke: no run had a wrong digest, a second fence or a rollback beside the kill's. Each repeated one epoch in blocking mode, with the reason "the
state has outgrown background mode".

## 1,024 ranks

```sh
ulimit -n $(ulimit -Hn)
python3 crates/dev/bench/time-profile/time_profile.py --ranks 1024 --state-size 32MiB --steps 40 --timeout 200 -- --ranks-per-node 32 --checkpoint-interval 4s
```

That is 32 workers of 32 ranks, with 36 GB of state and 32 ranks per CPU. At the peak 9.6 GB were still available. At ff7d5000 the first epoch of each run
was in background mode, and all later ones in blocking mode.

The table is the run with the median total time, of three at ff7d5000. `memcpy` moved 67 GB/s and TCP 29 GB/s. Times are seconds from the instant in the
second column. The cut, the encoding and the copy are those of the second epoch.

| Phase | From | 50% | 90% | Last | Last, all runs | Limit | Computing | Coding | Sending | Disk | Idle | Other |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Processes run | launch | 1.30 | 1.53 | 1.75 | 1.75, 1.52, 1.47 | | 0% | 2% | 6% | 0% | 26% | 66% |
| First step begins | launch | 12.5 | 12.7 | 12.9 | 12.9, 13.5, 12.1 | 65 (`mpiexec`) | 2% | 1% | 7% | 0% | 3% | 87% |
| Cut | opening of epoch | 1.27 | 1.28 | 1.29 | 1.29, 1.44, 1.60 | 0.54 | 5% | 3% | 5% | 0% | 2% | 84% |
| Encoding | end of cut | 2.23 | 2.24 | 2.25 | 2.25, 2.24, 2.20 | 1.24 | 0% | 10% | 57% | 0% | 5% | 28% |
| Copy | commit | 0.73 | 0.88 | 1.13 | 1.13, 1.13, 1.04 | 0.54 | 22% | 2% | 2% | 0% | 2% | 73% |
| Processes run again | kill | 3.05 | 3.49 | 4.47 | 4.47, 4.62, 4.37 | | 0% | 6% | 25% | 0% | 2% | 67% |
| Rebuild | kill | 3.50 | 3.50 | 3.50 | 3.50, 3.32, 3.01 | 1.27 | 0% | 6% | 25% | 0% | 2% | 67% |
| Ranks compute again | kill | 12.8 | 13.0 | 13.2 | 13.2, 12.3, 12.8 | 1.81 | 1% | 2% | 9% | 0% | 1% | 87% |
| Last step ends | launch | 87.5 | 87.6 | 87.7 | 87.7, 88.3, 81.0 | 34 | 21% | 3% | 17% | 0% | 2% | 57% |

| | 4d09dfa5 | ff7d5000 |
|---|---|---|
| Whole job | 89.6, 78.4, 75.7 | 89.1, 89.7, 82.4 |
| The same steps under `mpiexec`, in the same runs | 103.1, 93.4, 95.3 | 95.6, 95.3, 95.5 |
| Their computation alone | 20.6, 19.7, 19.4 | 19.8, 19.4, 19.4 |
| Until all ranks have begun the first step | 15.9, 14.3, 12.1 | 12.9, 13.5, 12.1 |
| The same under `mpiexec` | 71.2, 62.3, 63.3 | 65.0, 64.8, 64.7 |
| Saved epochs | 5, 6, 6 | 7, 7, 6 |
| Stall of the first epoch, in background mode | 8.7, 2.4, 2.2 | 2.8, 2.5, 2.7 |
| Stall of the first blocking epoch | 2.9, 2.6, 2.6 | 4.8, 4.8, 4.9 |
| Median stall of a blocking epoch | 2.9, 2.7, 2.8 | 3.5, 3.6, 3.5 |
| Median `cost_seconds` of a blocking epoch | 4.2, 3.9, 3.9 | 5.4, 5.7, 5.5 |
| Typical step | 0.73, 0.72, 0.74 | 0.81, 0.79, 0.74 |
| Slowest of the 40 steps | 17.2, 16.3, 16.8 | 18.1, 16.6, 16.6 |
| From the kill until all ranks compute | 14.3, 13.0, 13.5 | 13.2, 12.3, 12.8 |
| Least available memory, GB | 11.1, 11.5, 11.7 | 9.6, 9.8, 9.7 |

The two commits alternated. Each run waited 1.4 to 4.1 CPU seconds for its host.

The job's limit of 34 s is its computation (19.8 s), seven encodings and copies (1.78 s each) and one recovery (1.8 s). It took 2.6 times that.

- **The job ends before `mpiexec`'s only because it starts sooner,** in 13 s against 65 s. From the first step on, it takes 76 s with its epochs and its recovery, and `mpiexec`'s takes 31 s.
- **A recovery takes 7.3 times its limit.** The rebuild has ended and the processes run after 4.5 s. The other 8.7 s are close to the 11.2 s between the same two
  points of the launch, and 87% of the CPU time is *other* in both. That is probably MPI's initialization with 32 ranks per CPU; it was not profiled.
- **A blocking epoch stalls 25% longer than at 4d09dfa5,** and the first one 85% longer, with no overlap of the ranges. The whole job's median is 14% higher, inside the earlier range.
  No cause was traced.
- **The encoding is bound by the kernel's network stack,** at 1.8 times the limit, as with ranks of 2 GB.
- **The longest tail is the start of the processes after the kill:** 1.0 s lie between 90% and the last.

Nothing broke: no run had a wrong digest, a lost rank, a second fence or a rollback beside the kill's. The first run of 4d09dfa5 aborted one epoch, because a rank
finalized before the cut.
