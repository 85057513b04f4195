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

## What remains
- Three tests create 1,000 windows. Each takes three of MPICH's 2,048 context ids, so they abort.
- `huge_anysrc` hangs in the drain with MPICH 5 over UCX. To cancel an `MPI_ANY_SOURCE` receive, MPICH cancels
  its shared-memory half even if the network half has matched a long message. The message is then sent and
  never counted as received, so the drain does not end and the epoch is not saved. It passed twice over OFI. A fix
  must leave wildcard receives posted during a cut.
- `irsendf` expects `MPI_Waitany` to return a send before the receive of its answer. The wrappers find both complete.
- Three more also fail without the wrappers: `gather` in Open MPI 5's `han` component between nodes, `probe_unexp`
  with MPICH 5 over UCX, and `comm_idup_nb`, which hung in 4 of 5 plain runs of Open MPI 4.1.
- The other timeouts were not explained one by one. Most are loops of locks and flushes, which the wrappers
  emulate with several round trips; those that were inspected kept saving epochs.

Two hangs in `MPI_Comm_idup` first looked like the runtime's. The shim's own `MPI_Iprobe` caused them, under `mpiexec` too.
