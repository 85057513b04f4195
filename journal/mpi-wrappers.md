# MPI wrappers: virtual handles, and cuts at any call

## The problem

An image holds the application and none of its MPI library. So the wrappers must give the application
handles that survive a new library, find a moment at which MPI holds nothing that matters, and build
the objects again. Three constraints shaped the design:

- Blocking collectives stay blocking and on the real communicator. Their nonblocking forms use other
  algorithms, and so give other bits than `mpiexec`.
- A rank inside a blocking collective cannot answer anybody. MANA asks such a rank through a helper
  thread and a coordinator. Here the ranks have only MPI.
- A cut may be declined, but must never deadlock a correct program.

## Handles and objects

A virtual handle is `0x7c000000` plus an index, in both binary interfaces and in Fortran. MPICH has no
object kind with these bits. Open MPI's predefined handles are addresses, and go through a hash table.

| Object | Kept as | Why |
|---|---|---|
| Datatype | Its constructor's arguments, with references to its parents | A log grows without bound: one program creates and frees 199,000. |
| Group, info, topology | Read back from the library at a cut | Nothing to record for the many that die young. |
| Attribute, error handler, generalized request, persistent send or receive | Only in the upper half | The library then calls back for user operations alone. |
| Communicator | Its members and the kind of its constructor | See below. |

Replaying the original constructor needs the parent, and all of the parent's members, some of which
got `MPI_COMM_NULL` and remember nothing. So the members call `MPI_Comm_create_group` on the world, in
the order of the communicators' ids, and apply the original kind of constructor to the result.

The first version freed a communicator with its last reference. That prevents all cuts in a common
case: an idle rank frees its duplicate of the world and waits in `MPI_Finalize`, while the others
compute and still hold theirs. Now up to 64 freed communicators stay, and the vote has two
checksums, with and without them.

## Finding the cut

| Option | Why not |
|---|---|
| A barrier before every collective, as in MANA's first protocol | It doubles the cost of collectives for the whole run. |
| Stop at the next collective when the request arrives | The request reaches ranks at different times. One that has not seen it enters the collective, and waits for one that has stopped. |
| Agree on target counts with `MPI_Iallreduce` | The ranks see its completion at different times, which is the same race. And a rank cannot withdraw from it: if another waits for it through a file, both hang. |
| **Announcements, holds, and a two-phase vote along a tree** | Chosen. |

`negotiation/mod.rs` describes the stages. Only the vote matters for correctness: a 128-bit weighted
sum of (communicator id, count) is 0 if all members of every communicator agree. It takes one message
per tree edge, whatever the number of communicators. From the last rank's arrival to the decision
there are four traversals of a tree with 32 children per node, so three levels at 32,768 ranks.

A held rank may be the sender that another rank needs to reach its target. Neither knows, so holds time
out, after 50 ms at first, doubling. After three timeouts a rank runs four times as long as it waited,
which bounds the slowdown of a program that allows no cut.

The model test runs 300 random programs of up to 20 ranks with blocking, broadcast and nonblocking
collectives on overlapping communicators, messages, and dependencies that MPI does not see. In a sample
of 20 of them there were 8 to 19 cuts per run and no decline.

A rank that waits in a blocking collective for hours still prevents cuts. For the usual case, an unused
rank in `MPI_Barrier`, the first 256 synchronizing collectives of each communicator are preceded by an
`MPI_Ibarrier` that counts only when it completes. Broadcasts and gathers get none: a program that
wrongly relies on their not synchronizing works under `mpiexec`, and would hang.
[Later work](waiting-in-collectives.md) covers those too.

## Draining

The usual drain exchanges a count for each pair of ranks. But no rank sends during a drain, so one sum
of sent less received messages suffices. It rides on the vote, and a clean cut has no drain at all.

- Posted receives are cancelled and posted again, also without a restore, since faster ranks resume
  while slower ones still copy. They are cancelled once no message is in flight, because
  [MPICH mishandles a cancellation during a transfer](mpich-test-suite.md).
- Buffering a message completes its `MPI_Issend`. The sparse exchange of PETSc and hypre takes that as
  proof of a match, and then loses the message. So the sender names such messages to the receiver, and
  its request becomes the receive of an acknowledgement.
- That does not cover a rank that buffers messages while it waits in `respare_checkpoint`: there a
  sender in `MPI_Ssend` could never reach its own checkpoint call.
- A buffered message is delivered by a send to the rank itself. `MPI_Unpack` cannot stop within a
  datatype, and does not report truncation.

Without the acknowledgements, the test `sparse_exchange` lost a message within 8 steps, with both MPI
families. `finalizing_rank` fails without the retired communicators, and `rank_in_barrier` without the
entry barriers. One run of `sparse_exchange` on 40 ranks, which gives the tree a second level, matched
`mpiexec` after 4 kills.

## Cost per call

`crates/dev/mpi-tests/programs/call_cost.c`, one rank, fastest of 300 batches. The machine (AMD EPYC, 32
cores) had a load average of 60 to 100, and native times varied by a factor of 2 between runs. These
numbers show proportions, and are not reportable figures.

Nanoseconds per call, range of three alternating runs:

| Call | Open MPI 4.1 | wrapped | MPICH 4.0 | wrapped | First version, Open MPI, one run |
|---|---|---|---|---|---|
| Comm_rank | 2-4 | 10-11 | 3-4 | 10-11 | 12 |
| Wtime | 37-39 | 39-42 | 38-39 | 40-40 | 84 |
| Type_size | 2-3 | 44-50 | 4-6 | 47-51 | 86 |
| Iprobe | 35-57 | 88-109 | 5-10 | 47-57 | 142 |
| Allreduce | 13-24 | 92-96 | 24-25 | 95-126 | 185 |
| Bcast | 3-5 | 78-81 | 4-4 | 77-89 | 172 |
| Sendrecv | 76-112 | 248-260 | 42-72 | 275-444 | 402 |
| Irecv, Send, Wait | 27-38 | 86-104 | 17-31 | 84-136 | 144 |
| Isend, Recv, Wait | 29-43 | 79-96 | 19-32 | 94-148 | 142 |
| Irecv, Isend, Waitall | 28-44 | 122-131 | 21-36 | 97-100 | 163 |

The two `wrfsbase` instructions of one visit to the lower half took 30-31 ns in a bare loop, and the
lock about 8 ns. That leaves 12 ns of the 50 ns target for everything else. Queries meet the target,
and communication misses it. These changes were made together, and not measured one by one:

- The translation loop over a function's parameters was not unrolled, although they are constants.
- A collective of all ranks visited the lower half twice, once to label stdout.
- `MPI_Wtime` now reads the clock in the upper half.
- A profile of the point-to-point calls put 30% of the samples in wrapper code, much of it copies of
  nested enums that defeat store forwarding. Ordinary transfers now complete in place.

Blocking calls also pay for an `MPI_Test`, in which MPICH polls the network even for a complete request.
Not tried: giving both halves one thread pointer, which would remove the 31 ns.

## A failure with threads

After a restore, programs that call MPI from several threads saved no further epoch: "a thread did not
stop within 5s". The first guess was a thread that waits for the wrappers' lock inside a critical
section. The cause was the count of critical sections of the thread that had taken the cut. It was saved
with the sections of the save itself open, and a restore never leaves those. Nothing shows while that
thread takes every cut.

## Behaviour of the libraries

- MPICH 5.0.2 over UCX writes through a null request when it sends to a killed rank. The coordinator already blamed
  the kill, but gfortran's handler printed a backtrace, and for a while the tests accepted that. Skipping the handler
  would hide the backtrace of a program that passes a null pointer. So it waits 10 s, in which a recovery ends the rank.
  With a rank that sends without pause to one that is killed, the handler ran in 9 of 12 runs before, and in 0 of 12 after.
- MPICH 5.0.2 over UCX hangs in a receive with `MPI_ANY_SOURCE` and `MPI_ANY_TAG` between nodes, also under its
  own `mpiexec` with `MPIR_CVAR_NOLOCAL=1`. Over OFI it does not.
- Intel MPI's sums depend on the number of ranks per node. A comparison with `mpiexec` needs the same layout.
- The upper copy of UCX runs its constructors as it does in a native run. Its self-test creates and
  removes a System V segment, which the audit of kernel state refused at first.
