# Failure detection under overload

## Problem

1,000 ranks of 256 KiB on 1,128 local nodes ran and survived a killed leader. With 16 MiB per rank,
on a host that was also compiling, the job never saved an epoch: it had no leader for 40 s, and then
fenced 23 live nodes in 7 s and more later. No result was wrong, but no work was done.

## Causes, in the order found

1. **Starved leader.** 1,000 threads that touched new snapshot buffers ran at the same priority as the
   control threads. Only the ranks had been given niceness 19.
2. **A connection storm.** Once the leader was late, every node dialed all five voters, gave up after
   one failure timeout and dialed again. The voters spent their time on abandoned handshakes, so no
   leader lasted. The state outlived its cause.
3. **A fixed timeout.** Nodes that had been silent for 1 to 2 s kept coming back, which is evidence of
   overload, while their neighbours were fenced at 2 s.
4. **`MADV_COLLAPSE`.** After the first three fixes, three live nodes were still fenced in 80 s, with
   13% of the CPUs idle. 65 threads were asleep in `lru_add_drain_all`. Each call takes a host-wide
   mutex and waits for every CPU while it holds the process's memory map, so the agent's control
   thread blocked behind it. The pool made one call per 2 MiB: 8,000 calls per set of buffers.

The wrong guess was that leaving a node's own stalls out of its clock would be enough. It protects
against a suspended observer, not against an observer that runs but is behind on its sockets, nor
against a starved sender.

## Changes

| Change | Effect |
|---|---|
| Supervisor, data plane and allocation threads at niceness 15 on an oversubscribed host | Together with the next two: 3 false fences in 80 s, against more than 40 in 90 s. They were not measured apart. |
| Non-voters spread their search for a leader over (nodes / 256) failure timeouts; a dial may take 4 timeouts | |
| While 3 or more suspects have returned within 3 timeouts, the timeout is twice their longest silence | |
| One `MADV_COLLAPSE` per 128 MiB, none for buffers under 32 MiB | No false fence in the next run on the same loaded host, although the leader changed four times. |

An extended timeout delays only the fencing of silent nodes, and ends 3 timeouts after the last
return. An exited agent is still fenced at once.

Rejected: counting the share of late nodes as overload. A rack failure or a partition looks the same,
and must be acted on. Only a return proves that a suspicion was false.

## Two more ways to silence the control thread

A later run on a host with 60 other runnable processes still fenced two leaders, and saved no epoch in
5 minutes. Reading the code for anything that the control thread waits on gave two candidates:

- It wrote events itself. At the start the leader writes 1,128 of them, more than a socket buffer, and
  with `respare agent` the log can be on a shared file system. A thread now writes them, and the
  control thread waits for at most 50 ms.
- It started the supervisor, which resolves paths and, since the first fix above, runs at niceness 15:
  a priority inversion of my own making. The supervisor now starts on its own thread.

After the first of these, the job survived a kill with no false fence on a host with about 15 other
runnable processes. The load differed, so that run does not isolate the change. The background
priority has a price: beside many busy processes at normal priority, an oversubscribed job gets little
CPU time.

## A partition that heals

On separate machines, three members were cut off for 30 s. The first to return made the other two
fenceable, and they were fenced 20 and 60 ms before they were heard: one needless rollback. Silent
nodes of a stripe are now not fenced within one failure timeout after it was undecodable.

## The resulting rules

Nodes report to the leader four times per failure timeout; there are no all-to-all heartbeats.

- A closed connection is dialed again at once. If the host refuses it, the node is fenced at once.
- Silence fences a node after the failure timeout, once a majority of the voters cannot reach it
  either.
- Every node leaves its own stalls out of its clock. While three or more suspects have come back
  within three failure timeouts, the job is overloaded, and the timeout is twice their longest silence.
- A node whose ranks or transfer make no progress pings its peers. Of two live nodes that cannot reach
  each other, the one with more broken links is fenced. It rejoins as a spare, and is assigned again
  only after it has reached those peers.
- A fenced agent that returns kills its ranks, drops its shards and rejoins as a spare.

A worker that has been silent for half of the failure timeout is a suspect, and a spare starts to decode
its shard at once. This speculation changes no role and aborts no epoch. If the worker is fenced, the
finished or running transfer becomes the rebuild; if it returns, the spare drops the shard. There is no
speculation while an epoch is encoded, under overload, or in a stripe with a second suspect.
