# The built-in communicator

Goal: halo exchange and allreduce within 1.5 times Open MPI's time on the same transport, with no
thread in the rank, and usable with 30 ranks per core. Commands: `respare-bench communicator --ranks 16
--ranks-per-node 16` (or 1 for TCP), and `crates/dev/bench/mpi/communicator.c` under Open MPI 4.1.4 (ob1
with vader or tcp, unbound). Host: 32 AMD EPYC cores, otherwise idle unless stated.

## Sends without a queue

A send must not deadlock, and there is no thread to drain a queue. Options, decided by reasoning:

- Queue what the transport does not take. It copies large messages, leaves data stranded while the
  sender computes, and needs a flush before every wait outside the communicator.
- **Block the sender, and let every waiting rank read from all peers (chosen).** Nothing is queued
  between calls, so the checkpoint path needs no flush. `exchange` posts its receives first, which
  saves the copy through the early-message buffer.

Reading everything lets a producer that runs ahead fill the consumer's memory. The checkpoint call
count in each envelope gives a safe bound: a message of a later step is never needed now, so its
sender can be held. That rule first had a hole: a rank in `finalize` held its senders forever (376ce3d).

`finalize` is a barrier. Without it, a closed socket could mean either "finished" or "died", and a TCP
close with unread data could reset the connection and discard the last message.

## Reduction order

Recursive doubling has half the latency of a tree but sends n log n messages: 10,000 per allreduce at
1,000 ranks, against 2,000. The choice cannot follow the load, because all ranks must agree and the
bits must not change. So at most 32 group leaders use recursive doubling (with recursive halving from
8 KiB on) and the groups use binomial trees. All variants evaluate one expression tree, which a test
checks with an operator that is neither associative nor commutative. The constants 32 and 8 KiB were
not tuned.

## First version against Open MPI

16 ranks, microseconds, median of 3 (b2378d8; Open MPI: of 6, on the same machine).

| Operation | Shared memory | Open MPI | TCP | Open MPI |
|---|---|---|---|---|
| Halo, 4 x 8 B | **53 (1.8 to 108)** | 2.1 | 51 | 60 |
| Halo, 4 x 1 KiB | 4.0 | 5.8 | 54 | 63 |
| Halo, 4 x 16 KiB | 45 | 63 | 100 | 100 |
| Halo, 4 x 256 KiB | 726 | 763 | 942 | 1,154 |
| Halo, 4 x 4 MiB | 19,700 | 15,600 | 28,300 | 26,600 |
| Allreduce, 8 B | 2.2 | 2.7 | 53 | 77 |
| Allreduce, 1 KiB | 4.9 | 7.7 | 57 | 74 |
| Allreduce, 16 KiB | 30 | 59 | 110 | 174 |
| Allreduce, 256 KiB | 373 | 426 | 564 | 890 |
| Allreduce, 4 MiB | 7,200 | 6,500 | 9,300 | 11,300 |

The 4 MiB halo is 1.26 times slower in shared memory. The ring copies twice, where Open MPI can copy
once with `process_vm_readv`. That needs a rendezvous and ptrace permission between ranks; not tried.

## Spinning, yielding and sleeping

There is no setting: a rank infers contention from how long `sched_yield` takes.

The first policy slept at once whenever recent yields had run another thread. It gave the outlier in
bold above, always in the first measurement of a job, in 5 of 6 runs, and never showed with threads on
a loaded host. The hypothesis: ranks that wake each other start on shared cores, then sleep in turn,
so no core looks overloaded and the kernel does not spread them. The second policy (b3baced) keeps
yielding while yields are short, which leaves the rank runnable, and sleeps at once only after a yield
of over 1 ms.

Three alternating runs of each policy:

| Case | First policy | Second policy |
|---|---|---|
| 16 ranks, shared memory, halo 4 x 8 B | 1.9, 56, 71 us | 1.8, 1.5, 1.7 us |
| 16 ranks, TCP, halo 4 x 8 B | 53, 42, 42 us | 45, 44, 43 us |
| 128 ranks, shared memory, halo 4 x 8 B | 239, 219, 246 us | 29, 25, 22 us |
| 128 ranks, shared memory, allreduce 8 B | 971, 488, 486 us | 124, 111, 101 us |
| Ocean, 32 nodes x 1 MiB, 4,000 steps | 5.67, 3.77, 3.50 s | 3.91, 3.61, 3.51 s |
| Ocean, 512 nodes x 4 MiB, 100 steps | 6.67, 6.58, 6.40 s | 6.56, 6.63, 6.69 s |

The outlier is gone, oversubscribed small messages are 4 to 10 times faster, and a compute-bound job
is unchanged within the noise. The host stole CPU time during the first run of the first policy.

## One channel per pair: no gain in latency

Ranks in lockstep request their channels at the same time, get two, and use each in one direction.
The guess was that the separate TCP ACKs cost latency. With b2378d8 the higher rank waits for the
lower rank's channel. TCP, 16 ranks, microseconds, median (range) of 3:

| | Before | After |
|---|---|---|
| Halo, 4 x 8 B | 52.4 (48.1 to 53.7) | 50.9 (47.1 to 54.8) |
| Allreduce, 8 B | 54.4 (53.9 to 58.3) | 53.0 (49.0 to 55.1) |

The difference is inside the noise. The change stays because it avoids the duplicate connection, which
must be authenticated again after each rollback. Its cost is one delay of 100 ms per generation when
the higher rank calls `exchange` and the lower rank receives before it sends.

## The resulting errors and resources

Return errors from the compute closure with `?`. After one, every operation repeats it.

| Error | Cause | Result |
|---|---|---|
| `Interrupted` | Another node or rank failed. | Rollback |
| `ChannelBroken` | A reset, an end of stream or a wrong checksum. | Rollback |
| `MessageAcrossCheckpoint` | Sender and receiver have made different numbers of checkpoint calls. | The job fails |
| `LengthMismatch` | The message does not fill the buffer exactly. | The job fails |
| `PeerFinalized` | The sender has finished without sending. Takes 2 s if the ranks have never communicated. | The job fails |
| `InvalidRank`, `MissingSelfMessage` | The operation can never complete. | The job fails |
| `System` | Too many open files, or too little memory. | The job fails |

Ranks that wait for each other's messages hang, as under MPI; `--step-timeout` bounds that.

| | |
|---|---|
| Channels | Opened on first use, one socket each. Collective operations use O(log n) per rank. |
| Within a node | One shared-memory ring of 144 KiB per pair of ranks and direction. |
| Early messages | Those of the current step are buffered without a limit. A sender that is in a later step is held once it has 1 MiB buffered. |
| Waiting | A rank polls for up to 1 ms and then sleeps. When other threads need its core, it sleeps at once. There is no setting. |
