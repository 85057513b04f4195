# The start of 1,024 workers and 32,768 ranks

## Problem

No machine at hand runs this size, and the design requires the work of any one node to be at most linear in it. Two
tests count instead of timing: the simulator runs the real state machines with agents that start one by one over two failure
timeouts, and a real process manager serves 32 simulated ranks among workers that exchange what theirs would.

## The control plane

The leader is the busiest node. Messages and bytes count in both directions, and a visit is one member in one decision.

| Workers | Until the first epoch is saved: messages | MB | Visits | One epoch: messages | MB | Visits |
|---|---|---|---|---|---|---|
| 128, before | 25,309 | 1.8 | 234,000 | 6,502 | 0.27 | 83,000 |
| 1,024, before | 989,147 | 126 | 16,050,000 | 57,492 | 2.6 | 4,259,000 |
| 128 | 8,275 | 0.62 | 106,000 | 6,644 | 0.27 | 68,000 |
| 256 | 15,592 | 1.3 | 299,000 | 13,314 | 0.56 | 201,000 |
| 512 | 31,930 | 2.7 | 613,000 | 27,316 | 1.2 | 507,000 |
| 1,024 | 62,156 | 5.5 | 804,000 | 59,131 | 2.6 | 878,000 |

The first two rows had random start times, and count the final number of members for every decision. Three terms were quadratic,
and each change acts on its own column.

| Term | Change | Rejected |
|---|---|---|
| One entry per admission, sent to every member | A forming group of more than 17 admits once per heartbeat interval, or at once when it is complete. | Admitting nobody before all have come: a candidate has no heartbeat, so dead ones would be placed. |
| The state to each new member, and the placement to all | Until the job is established, updates go down a tree of fanout 16 that the message itself describes. | Letting members fetch from a parent: a round of heartbeats per level, and a new node would be fenced as silent meanwhile. A tree for the running job: its entries are small, and a dead relay would delay a recovery. |
| A decision per report, each of which reads all reports | After a decision, reports cause no other for 5 microseconds per member beyond 64. That is 5 ms at most at this size, and nothing after an idle time. | Incremental decisions: each of the 17 would need its own index. |

Only the chosen ones were built. The leader answers a heartbeat without the entries that a relay of the last heartbeat interval carries, and
otherwise as before, so a dead relay costs one interval. A wrong guess: the placement could travel as an entry. It overtook the
state before it, was dropped, and the leader repeated it to 590 members (8.7 MB in all); it now travels as a state.
8,000 schedules of `--focus large-start` had no violation.

## MPI's start

The root of the exchange sends 51 messages at every size. Its bytes were quadratic in a long job, because each worker sent
all the departed workers that it knew, for the filter against old ranks. Equal lists are now merged on the way up.

| Workers | Departed | MB sent by the root, before | After |
|---|---|---|---|
| 128 | 0 | 0.81 | 0.81 |
| 256 | 128 | 7.1 | 1.6 |
| 512 | 384 | 37 | 3.4 |
| 1,024 | 896 | 163 | 6.7 |

A rank publishes 12 bytes here; real addresses are about ten times as large. libpmix 4.2 registered 32,768 ranks of two
applications, the case in which every rank is described, in 0.3 s of CPU time and 360 MB. Its fence was not run at that size: respare passes it
through the same exchange.

## Fixed limits

| Limit | At this size |
|---|---|
| 1,024 unauthenticated connections, beyond which the oldest is closed | Reached: 1,072 agents dial a seed at once. Now 2,048. |
| A frame of 64 MiB | The state has about 50 KB, and the exchange sends chunks. |
| 512 addresses in a socket filter | A larger job lists the departed hosts instead. That list can still outgrow the kernel's limit after more than a thousand addresses have left. |
| 128 KiB per environment variable | `RESPARE_WORKERS`, for `--mpi-launcher`, has 22 KB. It would be reached near 6,000 workers. |

Not covered: the rendezvous of agents in the file system under Slurm, the kernel's handling of the connections, and MPI's own wire-up.
