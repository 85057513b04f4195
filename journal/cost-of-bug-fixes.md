# The cost of the fixes after 0.3.0

Three alternating runs each of 0ff85c6 and b29e163, on an idle host with 32 AMD EPYC CPUs. The workload is the scale model of
docs/benchmark.md: coupled ranks of 256 MiB under images, 3 per worker, of which 65% changes.

| Seconds | 0ff85c6 | b29e163 |
|---|---|---|
| Run time lost per epoch | 0.400, 0.403, 0.408 | 0.446, 0.393, 0.386 |
| Stall | 0.139, 0.137, 0.127 | 0.135, 0.130, 0.138 |
| Slowest recovery of `respare-bench checkpoint-cost --kills 3` | 1.22, 0.99, 0.95 | 1.03, 0.98, 0.98 |

The same for 7557457, which adds locks, held programs, mount probes and the replay of collectives:

| Seconds | 0ff85c6 | 7557457 |
|---|---|---|
| Run time lost per epoch | 0.407, 0.706, 0.406 | 0.496, 0.441, 0.400 |
| Stall | 0.140, 0.140, 0.135 | 0.136, 0.130, 0.140 |
| Median recovery | 0.95, 0.95, 0.92 | 1.01, 0.97, 0.95 |
| Slowest recovery | 1.13, 1.06, 0.94 | 1.06, 1.00, 1.02 |

The ranges overlap; the median recovery is 15 to 60 ms longer in each pair.
They do not cover the added syncs of a publication, the copies for a repeated initialization,
or the barrier of a cut under regions, whose costs are not measured.

The same for 741c0a3, which writes a worker's plan before the commit, logs appends to temporary files and records outside inputs:

| Seconds | 0ff85c6 | 741c0a3 |
|---|---|---|
| Run time lost per epoch | 0.548, 0.454, 0.450 | 0.940, 0.607, 0.566 |
| Stall | 0.144, 0.153, 0.154 | 0.155, 0.130, 0.146 |
| Save | 0.941, 0.948, 0.957 | 0.993, 0.918, 1.048 |
| Median recovery | 0.94, 0.95, 0.93 | 0.98, 0.94, 0.95 |

The run time lost per epoch is higher in each pair, by a third in the median. The cause has not been traced. In the first pair the virtual
CPUs waited for their host, 19 s and 54 s in total.

The same for 6634b3d, which has all the fixes:

| Seconds | 0ff85c6 | 6634b3d |
|---|---|---|
| Run time lost per epoch | 0.544, 0.508, 0.485 | 0.551, 0.487, 0.533 |
| Stall | 0.149, 0.135, 0.138 | 0.160, 0.145, 0.146 |
| Save | 1.199, 1.170, 1.013 | 1.209, 1.036, 1.098 |
| Median recovery | 1.01, 1.01, 0.99 | 1.05, 1.00, 1.01 |

The ranges overlap, so the increase of 741c0a3 did not repeat. The stall is 8 to 11 ms longer in each pair.

The same for 9ccc6123, which adds process trees, the bounded cut, the rank lease, parity on workers and packing, with
`--workers 6 --ranks-per-node 4 --changed-fraction 0.78 --imbalance 0.15` on 32 idle AMD EPYC CPUs:

| Seconds | 64bc346 | 9ccc6123 |
|---|---|---|
| Run time lost per epoch | 0.659, 0.677, 0.680 | 0.690, 0.670, 0.674 |
| Stall | 0.146, 0.142, 0.157 | 0.140, 0.143, 0.151 |
| Save | 1.33, 1.41, 1.43 | 1.50, 1.32, 1.25 |

The ranges overlap. The state is random, so packing gains nothing here, and costs nothing that three runs can show.

The same for 670b1053, which adds the take-over and further fixes. Other tenants disturbed this host: its CPUs waited 50 to 80 s per run.

| Seconds | 64bc346 | 670b1053 |
|---|---|---|
| Run time lost per epoch | 0.68, 1.70, 0.85 | 0.65, 0.82, 0.77 |
| Median recovery, `--kills 3` | 1.00, 1.06, 1.10 | 1.27, 1.28, 1.50 |
| Worst recovery | 1.05, 1.09, 1.12 | 1.69, 1.46, 1.84 |
| 10 steps of the README's example, 96 ranks on one node | 3.19, 3.87, 3.89 | 3.46, 3.63, 4.54 |
| The same under Open MPI's `mpiexec` | 2.14, 2.01, 2.19 | 2.27, 2.19, 2.62 |

The recovery is slower in every pair. On an undisturbed host, its parts are:

| Median of three kills, seconds | 64bc346 | 4b632ae1 |
|---|---|---|
| Recovery | 0.99, 0.96, 0.97 | 1.21, 1.25, 1.20 |
| Rebuild | 0.90, 0.88, 0.89 | 0.85, 0.88, 0.85 |
| Initialization and restore after the rebuild | 0.07, 0.07, 0.07 | 0.34, 0.36, 0.34 |

So 0.27 s is added after the rebuild. `strace` showed the cause. Before `MPI_Init`, a restored rank entered the directory of the first one, and
that call on a staged directory waited for the rebuilt output record. The temporary files, which were also suspected, play no part unless `MPI_Init` reads one.
The rank now skips the call if it is there already. A program that has entered another directory before `MPI_Init` still waits.

With three ranks of 16 MiB, links of 4 MB/s and `strace` on a loaded host, one run each, the time after the rebuild of 8.9 s fell from 2.54 s to 0.15 s.

At cdd569ae, on an undisturbed host with 32 EPYC cores and three alternating runs:

| Seconds | 64bc346 | cdd569ae |
|---|---|---|
| Recovery | 0.95, 1.02, 0.99 | 1.00, 1.05, 0.98 |
| Initialization and restore after the rebuild | 0.068, 0.074, 0.074 | 0.085, 0.093, 0.081 |
| 10 steps with 96 ranks, over `mpiexec` | 1.55, 1.65, 1.58 | 1.74, 1.61, 1.57 |

About 0.012 s of the regression remains, and is not attributed.
