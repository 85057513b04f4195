# Cuts while a rank waits in a collective

## The problem
A rank inside the lower half's blocking collective cannot vote. Release 0.2 put a nonblocking barrier
before the first 256 calls of `MPI_Barrier`, `MPI_Allreduce` and `MPI_Allgather` on a communicator. A rank
that waited for the whole run in `MPI_Bcast` or `MPI_Reduce` still prevented every epoch. So did one in
`MPI_Barrier`, once the initialization had used up the 256 on reductions.

## Options
None of these was timed; the latencies are estimates from the number of messages.

| Option | Verdict |
|---|---|
| A barrier before every rooted collective | A root that broadcasts and then sends to a rank that receives first is wrong by the standard, but works with every library. It would hang (`send_after_broadcast`). |
| Run the broadcast itself as `MPI_Ibcast`, and begin it again after a restore | No second collective, and the bits are the same. But a peer that has resumed can write the buffer by CMA or RDMA while the image is copied, and a reduction would get other bits. |
| Tokens on the runtime's communicator | They need matching by communicator among threads, and a tree of our own. |
| A barrier that a rank abandons after a timeout | A long wait and a deadlock look the same. |
| **An 8-byte `MPI_Ibcast` or `MPI_Ireduce` with the same root** | Chosen. A rank waits only for ranks that the real call could wait for. |

Above 64 KiB a sender waits for its receiver in any case, so the wait is a barrier; otherwise the root
of a long broadcast would still block (`root_in_long_broadcast`). Constructors of communicators get a
barrier too.

## Removing the limit
At first each class had a limit of 65,536 calls. A model that had used it up got no epoch while a rank waited, and
until then each `MPI_Bcast` was two collectives, which was suspected of slowing short ROMS jobs. None of the
following was timed either.

| Option | Verdict |
|---|---|
| Renew the limit at each cut, or let the root announce how many waits to skip | A burst of calls before a long wait still ends inside the blocking call. Any rule that enters it unannounced has this gap. |
| Release a blocked rank with a dummy collective of the other members | They need its arguments, and it can send nothing. A reduction in place has overwritten its input by then. |
| Take the cut from a signal handler or a progress callback | The drain needs MPI calls, and the libraries are not reentrant there. |
| **Let the wait carry the data** | Chosen for `MPI_Barrier`, and for `MPI_Bcast` up to 8 KiB: one collective, and no limit. The data is packed into a buffer of the lower half, which answers the objection to `MPI_Ibcast` above. |
| **Keep the wait, without a limit** | Chosen for the other rooted collectives. A nonblocking reduction gives other bits, so no design without a second collective was found for it. |

The price: beyond 65,536 calls, reductions, gathers and scatters keep their doubled latency, and barriers and short
broadcasts use the library's nonblocking algorithm instead of, in MPICH, shared memory. The exchanges on which
solvers spend their time keep their limit of 256.

## What remains
After a wait without data, a rank can still block in the real call: on a rank in the middle of
the library's tree that is far behind the root, or with a message between the transport's eager limit
and 64 KiB. That delays an epoch, and cannot make one wrong.
