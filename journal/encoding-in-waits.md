# Encoding in the program's waits

## Problem
[Slices](encoding-slices.md) take the same time from every rank, so the program loses the whole CPU time of the encoding: about three quarters of a checkpoint's cost.
But the ranks of real models wait in MPI much of the time, ROMS's for 18 to 31% and MITgcm's for 24 to 58%, mostly in waits above 1.6 ms.

## Design
A waiting rank wakes a helper thread of its agent on its own CPU, and sleeps for a *grant* of 20 to 100 us. The helper polls any lane of the node, since the slowest rank
has no waits. All helpers share one token bucket, at the rate that the slices would have.

A prototype had these results, as ratios to the cost with slices:

| Option | Result |
|---|---|
| Lend in every wait over 100 or 250 us | 1.35 to 1.5 beside a solver: a wait for latency is no idle time |
| Lend after 50 us in the first two waits after 1.5 ms of computation, and otherwise after 1 ms | Chosen. It removes that loss. |
| Predict a wait's length | No gain |
| No rate limit | 0.81 for ROMS and 0.64 for MITgcm, against 0.35 and 0.37. The kernel sends the queued packets while the ranks compute. |
| Lend after 70 us with balanced steps of 1 ms | 1.01 to 1.30 |

The product differs from it in these points:

| Point | Reason |
|---|---|
| A lane's sockets move to a reactor that nobody runs. | The prototype blocked the lane's thread, so that packets did not wake it. That delayed cancellations by 100 ms, and would delay the probes of the rate control. |
| A lane owns its data through `Arc`s. | The prototype erased a lifetime. |
| Ranks read no clock unless a lane asks for CPUs. | A wait otherwise costs two more loads. |
| The limits are in ticks, for 2.6 GHz. | They are rough anyway, and this needs no calibration. |

**The timeout** is 10 times the duration of full slices, and at most half of the interval. A lane continues in slices at the timeout, or once it has sent less than 40% of what is due, which
finds a node without waits after an eighth of the timeout or 4 s. Any log entry, such as a drain or a signal, does that within half a second.

**The choice** is the coordinator's, since the slowest node sets the pace of all reducers. Epochs 1 and 2 use slices, and 3 and 4 the waits. After that the lower median of each kind's last three losses wins, and
every 16th epoch tries the other. A loss is the measured slowdown plus 1/55 of the save time, which is its weight at the automatic interval. With a short fixed interval, or under 6 MB per lane, nothing is tried.

**Blocking collectives** hold half of the waiting time, and need a hook in the library's progress loop.

| Library | Hook |
|---|---|
| Open MPI | `opal_progress_register` |
| The MPICH family over UCX | The preloaded `ucp_worker_progress` |
| The MPICH family over libfabric | None; only the wrappers' own loops lend. `MPIX_Async_start` of MPICH 4.3 could serve, and was not tried. |
| Any, with `MPI_THREAD_MULTIPLE` | None, since another thread could lend while it holds the library's lock |

Ranks with regions, and programs that poll with `MPI_Test`, lend nothing. Their jobs try the waits, fall back to slices, and then choose those.

## Results
6 workers of 4 ranks with 128 MiB each, and 2 parity nodes, in network namespaces with 4 CPUs and 1.56 GB/s each, on an idle host. The build was changed to alternate the two kinds from epoch to epoch,
and to ignore the interval's limit. A figure is the median of the milliseconds that 3 to 5 epochs of one job have lost. A stall took 85 to 95 ms, which is the limit, and a save in slices 0.7 s.

| Program | Slices | Waits | Ratio | Save |
|---|---|---|---|---|
| Halo exchange, steps of 4 ms, 30% imbalance | 279, 283, 311 | 116, 86, 118 | 0.30 to 0.42 | 1.7 to 1.9 s |
| The same, with packets processed on the receiver's CPUs | 351, 319, 286 | 187, 209, 132 | 0.46 to 0.66 | 2.0 to 2.5 s |
| Steps of 200 ms, 30%, then 50 allreduces | 328, 291, 323 | 144, 111, 162 | 0.38 to 0.50 | 2.6 to 2.9 s |
| MPICH 4.0 over UCX, an allreduce every 4 ms, 30% | 309, 343, 295 | 161, 169, 156 | 0.49 to 0.53 | 1.7 s |
| An allreduce every millisecond, 15% | 349, 364, 341 | 374, 341, 350 | 0.94 to 1.07 | 1.8 s |
| LAMMPS, balanced, 45 MiB per rank, stall 50 ms | 155 | 109 | 0.70 | 1.0 s |

Two more jobs of LAMMPS exceeded the script's time limit, which was barely above their length, and gave no figure. The digests of each program's jobs were equal; none was compared with `mpiexec` here.
Single epochs scatter by 100 ms, so the choice can be wrong where the two kinds are close. How often it is right in a long job was not measured, and neither was an ocean model.

A review found two limits that assumed fast links and large buffers. A polled read now waits for at most a quarter of the socket's buffer, and a burst lasts for at most 3 ms. Neither change was timed.
