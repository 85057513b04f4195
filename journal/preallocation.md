# Allocating snapshots before the cut

## Problem

MOM6 stalled for 0.37 to 0.53 s after its state had grown, against 0.04 s. The agent prepared each buffer for the
size of the previous image, and learned the new size only when the rank was already held. Reading the code showed
a second case: a restored rank had the size 0 until its next cut. So every recovery retired the rank's store, and the
next epoch allocated a whole new one in its stall.

## Options

| Option | Verdict |
|---|---|
| Follow the resident memory all the time | Not built. A program with temporary arrays would cause allocations throughout its run, and memory would be held that no cut needs. |
| Allocate before the epoch opens (chosen) | The ranks run meanwhile. A stop waits for the same allocation as before, and for three at most. |
| Follow the resident memory from the request to the cut (chosen) | The first cut is requested right after `MPI_Init`, and taken after the program has filled its arrays. |
| A barrier of all workers after the allocation | Not built. Without it, a worker that is ready early holds ranks with checkpoint calls for the difference, which is counted as stall and never exceeds the old one. |
| Delay a first epoch whose ranks already wait | Rejected: it would only hide the wait from `stall_seconds`. |
| Forecast a shrinking state too | Not built: a wrong forecast would cost the sharing of segments, or a fourth copy. |

The forecast is the last image plus the growth of anonymous memory in `statm` since that cut, so the MPI library's own memory
cancels. The work is moved, not removed: the allocation still takes CPU time beside the program.

With a margin of 1/128, the first stall was still 74, 78 and 175 ms against 45. The ranks got their buffers about 4 ms
apart, which fits one last `MADV_COLLAPSE` each under its host-wide lock. The first forecast therefore leads by half, and the
cut only shrinks the buffer.

## Figures

16 workers of one rank with 256 MiB, Open MPI, every page changed in each step, 32 otherwise idle Zen 5 cores. The
releases alternated, and each job checked its state. Milliseconds; each figure is one job. This virtual machine returns free
memory to its hypervisor after 2 s. For *warm*, other processes touched and freed 24 GiB just before the event.

| | 0.2.0, warm | Now, warm | 0.2.0, cold | Now, cold |
|---|---|---|---|---|
| Steady stall | 36-52 | 40-55 | 44-60 | 45-78 |
| First stall | 160, 125, 96, 111 | 56 | 1,597, 436 | 77, 136 |
| Second stall | 43, 46, 38, 45 | 44, 49, 53, 55 | 1,645, 1,282 | 69, 68 |
| Stall after tenfold growth | 125, 110, 153 | 44, 47, 46 | 596, 466 | 69, 87 |
| Stall after a recovery | 92-99 | 42-56 | 109-1,529 | 52-60 |
| First recovery | 582, 501, 589 | 660, 605, 602 | 2,238, 1,774 | 2,767, 2,887 |
| Second recovery | 267, 282, 286 | 341, 333, 325 | 1,174, 329 | 1,417, 1,091 |

Three of the warm series preceded the larger first margin, which affects only the first stall. On a busy host, four more first
stalls were 1.3 to 1.8 times their job's steady one. The steady stall is 5 to 10 ms above that of 0.2.0, and recoveries
are slower; no quiet run separates this change from the others since that release. These recoveries precede 3a6d4b7, which lets
`MPI_Init` overlap the rebuild again.

## The first recovery misses its target

It takes 1.8 to 1.9 times as long as the second, and the cause is not an allocation. The new ranks start 290 ms after the
fencing, against 30 ms, because [they wait](mpi-fence.md) for the exit of the old ones. Those of the first generation have small pages,
and restored ranks have huge ones. With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, one job on a busy host started its ranks after 84 and 115 ms in
the two recoveries. Starting earlier was not tried: new ranks need the memory, ports and devices of the old ones.

## Memory

`respare-bench memory --ranks 4` with the example `unmodified`. The bound is 3.05 S or 2.05 S plus 16 MiB, of which Open MPI takes 11.5.

| | S | Epochs | Peak | Bound | Median of the first and last quarter |
|---|---|---|---|---|---|
| A quarter changes | 65.2 MiB | 119 | 210.4 | 215.0 | 161.3, 161.6, which is 2.30 S above the unprotected job's other memory |
| All changes | 33.2 MiB | 145 | 115.6 | 117.3 | 112.2, 112.6 |
| Blocking mode | 33.2 MiB | 311 | 85.3 | 84.1 | 81.9, 82.2 |

Blocking mode makes no forecast. Its peak was 85.1 MiB before this change, and 85.4 MiB with 0.2.0.

## NUMA placement

The agent touches a store first, so its pages followed the agent's thread. `mbind` on a shared mapping sets the policy of
the file, which `fallocate` obeys, and `MADV_COLLAPSE` keeps the node of the first page. `MPOL_PREFERRED` lets a full node overflow. The
pool knows the node of each local rank, so a spare spreads its reserved buffers before it has ranks. A buffer on
the wrong node is migrated after it is resized, because a promoted parity node can have one buffer of a whole shard.
The placement is tested in a guest with two nodes. No gain in speed is measured.
