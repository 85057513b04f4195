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
