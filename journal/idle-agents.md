# Idle agents

## Problem
Between epochs, ab02e507 took 1.8 to 2.6% from a program with an allreduce in each step of 1 ms. A worker's agent woke 50 to 80 times
per second, at times that differed from node to node. Each wake-up delays one rank, for which all others wait, so the loss grows with the node count.

| Source | Wake-ups per second | Now |
|---|---|---|
| A voter's Raft ticks and heartbeats; a report and its answer | 20 to 35 | 2, at the leader's heartbeats |
| The supervisor's tick | 8 | 0.13. The control thread compares the ranks' counters, and wakes it when one stands still. |
| The list of ports | 5 on each of two threads | Netlink events. RDMA ports have none, and are polled unless the job is idle and the node's ranks progress. |
| A thread for each mount probe | 2 | 0.5 on a voter, 0.06 elsewhere. Its result is read at the next period. |
| The speed probes | 300 in each round of 12 s | One round per epoch while the ranks keep their rate |
| Requests of other jobs; the lock's heartbeat | 2 on worker 0; 0.3 | 0.5; 0.3. Both are at multiples of the calendar time. |

tokio doubled most of these: a timer beyond 64 ms wakes its thread once more when it moves to a finer level of the wheel.

## The heartbeat is the clock
| Option | Why not, or why |
|---|---|
| Each node reports at a common calendar time | The answer is a second wake-up, which alone makes 4 per second, and the alignment needs agreeing clocks. |
| Spin for the answer | It takes more of the rank's CPU than the wake-up. |
| Longer intervals | Failures would be detected later. |
| The leader sends first, and members answer | Chosen. One wake-up, at the same time on all nodes, without a clock. Raft's heartbeat is in the same write. |

It applies only while no epoch, recovery, repair, handover or suspicion is open, so the timing under load and in faults is the old one. A member
whose heartbeat is a quarter late falls back to its own, and a voter then makes up for its skipped ticks. The silence that fences a node is unchanged.

The price is a lease that is one heartbeat older: a late leader holds the ranks after 0.4 to 0.5 failure timeouts, not 0.55. A leader that stalls for a
quarter to a half of the timeout can lose an election, where it took 0.4.

The control thread's other timers are in one table, `Timer`. None wakes the thread: each expires at the nearest wake-up.

## Speed probes
A round cost about 80 ms of CPU time per node. 32 ms of that was `/proc/net/tcp` and `tcp6`, which scan 524,288 buckets, and every epoch read both twice more.
Those lists are now repeated after half of their age. The 32 samples of stops and the 16 bursts of datagrams have the same instants on all nodes.

No variant of a round fits into 4 wake-ups per second, since its connections alone take more. Fewer rounds at a fixed rate would find a slow node later.
But a node matters only if the program slows down, and that is free to observe. So rounds are omitted while every rank keeps 85% of its rate of calls, no node has a
finding, and the log has no new entry. A slowdown shows within two windows of half a round, which is no later than the next round was, and brings 6 rounds.
A rank with fewer than 20 calls per window never counts as steady. A fault that slows no rank by 15% waits for the next epoch, or for 50 rounds.

## Results
6 workers of 4 ranks and 2 parity nodes, each in a network namespace with its own 4 CPUs of an idle host. `perf` recorded the agents' context switches for 20 s,
and the loss is the extra time of the steps that they hit. Three alternating runs:

| | Steps hit | Loss | Wake-ups of a worker per second |
|---|---|---|---|
| ab02e507 | 13 to 15% | 1.82, 2.56, 2.14% | 50 to 82 |
| Now, 20 s with a round of speed probes | 0.7 to 0.8% | 0.21, 0.24, 0.20% | 7 to 18 |
| Now, the next 20 s | 0.3% | 0.09, 0.09, 0.06% | 2.4 to 2.6; 2.9 to 3.8 on a voter |

The method omits steps of over three times the median, and with them the few that a round delays by several milliseconds. A round still takes 40 to 70 ms of each node's CPUs.
The changes were not timed one by one. Without the omission of rounds, a loaded host counted 15 to 29 wake-ups per second.

Beside ROMS under `respare run`, the agents of its four workers woke 2.9 to 3.7 times per second, and the leader 18 times. A thread in each rank woke every 2 s; it was not identified.
ROMS's run time was not measured again, so `plan` keeps its 1.5%.

## Left
- A leader keeps its 10 ticks per second, and handles every report. It is a parity node until that one fails; its successor can be a worker.
- With `--step-timeout`, or a rank that makes no progress in MPI for half a second, the supervisor keeps its 4 ticks per second.
