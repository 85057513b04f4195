# MPICH's test suite under cuts and kills

## Method
The C and Fortran 77 tests of MPICH 4.0.2 (attributes, collectives, communicators, datatypes, error handlers,
groups, info, initialization, I/O, point-to-point, windows, topologies and threads) ran with one set of
arguments each. A linked shim spread 1.2 s of sleep over a test's MPI calls, epochs came every 20 to 60 ms,
and up to two ranks were killed after saved epochs. The machine had a load of 70 to 125 on 32 cores, so
tests that exceeded 90 s ran again with a 300 ms interval and 150 s. Passes were kept across the
builds of the fixes below, except those of the window tests.

| MPI | Pass under `mpiexec` | Pass under respare | Of those, restored | Refused | Fail | Time out |
|---|---|---|---|---|---|---|
| MPICH 4.0, one node | 713 | 696 | 660 | 11 | 3 | 3 |
| Open MPI 4.1, one node | 612 | 607 | 589 | 4 | 0 | 1 |
| Open MPI 5, two nodes, C only, a random part | 250 | 244 | 229 | 1 | 1 | 4 |
| MPICH 5, two nodes, C only, a random part | 131 | 127 | 115 | 1 | 0 | 3 |

## Faults that were fixed
| Fault | Cause and fix |
|---|---|
| Wrong sums or a hang after `MPI_Comm_idup` | Open MPI starts the duplication's collectives on the parent whenever it makes progress, so the negotiation's probes reordered them. The runtime now makes no progress while one is incomplete. A private parent would allow cuts then, but doubles the cost of every communicator. Deferring the application's next collective deadlocks behind a blocking one. |
| Crash in `MPI_Comm_create_group` | MPICH 4.0 needs an earlier `MPI_Comm_group`, which the new library had not seen. |
| `MPI_Aint_add` ended the job | It ran in the upper copy, which checks that it is initialized. |
| Wrong data from `MPI_Get_accumulate` of `MPI_DOUBLE_INT` | Allocated windows were built with `MPI_Win_create`, where Open MPI 4 and 5 misplace padded pairs, also under `mpiexec`. Within a node they now use shared memory, at twice the size. |
| Window hints, the name after a restore, the base of an empty segment | The wrappers keep them. Open MPI's default name has a context id, which still differs from that under `mpiexec`. |
| A keyval freed twice, the handle after a failed copy callback, the error field of an empty status | They now follow MPICH. |
| A session without `MPI_Init` failed only at its end | It is refused by name. |

## Each failure and timeout
All were run again with a checkpoint interval of 0.3 to 1 s, at a load of 70 to 115. The first count had compared
two-node runs with a reference on one node. So these references have two nodes as well: `MPIR_CVAR_NUM_CLIQUES=2` for
MPICH, and two host names for Open MPI.

| MPI | Test | Cause |
|---|---|---|
| MPICH 5 | `huge_anysrc` | A hang of the drain, which is fixed (below). It passes. |
| MPICH 4 | `ctxsplit`, `cas_flush_get` | Slow under that load. Both pass with two kills. |
| Open MPI 5 | `threads/pt2pt/alltoall` | The same. Over TCP, `mpiexec` also needed more than 45 s. |
| Open MPI 5 | `atomic_get_2int`, `atomic_rmw_gacc` | Very many atomic operations over TCP. The ranks' call counts kept rising. `mpiexec` needed more than 200 s, and 182 s. |
| Open MPI 5 | `gather` | The `han` component: `mpiexec` gives the same 2,816 errors, and none without it. |
| Open MPI 5 | `comm_create_group_threads2` | It hangs with `han`, in 3 of 3 runs of `mpiexec` too. Without it, it passes under both. |
| MPICH 5 | `probe_unexp` | It hangs between nodes over UCX under `mpiexec` too, and passes there over OFI. |
| Open MPI 4 | `comm_idup_nb` | It hung in 4 of 5 runs of `mpiexec`. |
| MPICH 4 and 5 | `window_creation`, `window_allocation`, `window_noncontig_allocation` | They hold 1,000 windows. Each takes three of MPICH's 2,048 context ids, so MPICH 4 aborts. With MPICH 5 between nodes, `window_allocation` was still saving epochs at its timeout. Not fixed: the manual has the limit. |
| MPICH 4 | `irsendf` | It expects `MPI_Waitany` to return a send before the receive of its answer. After a cut both are complete, and the standard then allows either. Preferring sends would change the order in other programs, where `mpiexec` returns the lowest index. Not changed. |

To cancel an `MPI_ANY_SOURCE` receive, MPICH cancels its shared-memory half even if the network half has matched a
long message, which was then never counted as received. The drain now leaves all receives posted until no message is
in flight, cancels them then, and ends with a barrier, since a rank that had resumed could send the next message. A
first test with 400 KB messages did not reliably hang without the fix: its transfers ended before the vote did. The
present one, with 16 MB on a connection that the vote does not use, hung in 3 of 3 runs.

Two hangs in `MPI_Comm_idup` first looked like the runtime's. The shim's own `MPI_Iprobe` caused them, under `mpiexec` too.
