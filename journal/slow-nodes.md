# Faulty and slow nodes

## A fault of one node

A missing program or a failed allocation was reported as fatal, so one bad spare ended the job. Now the
node reports a fault, is fenced, and exits instead of rejoining. Comparing messages to recognize "the same
fault everywhere" was rejected, since they contain sizes and ranks. The stripe's tolerance does that
instead: faulty nodes count as lost, and when the stripe cannot lose them the job ends with the message.
A fault of the program's own, such as a state that outgrows every node, therefore consumes the spares
before it ends the job. A count bounds that while further nodes join.

## Finding a slow node

| Signal | Why not, or why |
|---|---|
| Step time, or time in MPI, per rank | Cannot tell a slow node from one with more work. |
| The same against the rank's own history | A program whose load moves looks the same, and a node that is slow from the start is missed. |
| Copy or encoding time | All members of a stripe finish an encoding together, and its pace is set on purpose. |
| Wall time of a probe thread | It competes with the node's own ranks, so it grows with their work. |
| CPU time of a chain of dependent multiplications | Chosen for the clock rate. It barely depends on the other thread of the core. |
| The ranks' run-queue wait over their run time | Chosen for competing processes. The ratio does not depend on the amount of work. |
| An exchange of 4 MiB each way with two rotating peers, the faster one counting | Chosen for the link. One slow peer does not implicate its partner. |

Only the last three were built. The thresholds (1.75, 4 and 20 ms) are judgement, not measurement. Two
guards came from thinking through healthy cases: a mostly idle rank waits long relative to its run time,
and an idle CPU may be clocked down, so only busy ranks count.

A drained node exits, and each slot is drained once. If the successor is slow too, the work is the cause.

With 12 busy loops on the CPU of one rank and `--slow-node-timeout 2s`, the node was reported as 15.7
times slower and replaced 3.5 s after the job's start. The host was loaded, so this is no timing figure.

## Degraded links and stops

These tests missed a flapping, lossy or throttled link that only MPI uses, and a node that is stopped in a duty cycle. An independent
tester lost 26 to 74% of the speed to such faults.

| Signal | Why not, or why |
|---|---|
| Carrier changes | A switch can stop forwarding with the carrier up. |
| The host's TCP retransmissions | They show on the sender, and in healthy congestion. |
| 384 datagrams with each of two peers, spread over the round | Chosen for loss and flapping. They go in 16 bursts, since each wakeup delays a rank. Each side counts until the other has sent all, so overload loses none. |
| The exchange on every network | A slow port that the job does not use would cost a spare. |
| The same, where a rank has a connection or the port has RDMA | Chosen. The time is scaled by the exchange's share of the interface's bytes, so a busy link is not slow. |
| A rank's run time plus its wait time | A rank that sleeps looks stopped. |
| A rank's state, and a timer's delay beyond its wait for a CPU, at 32 random instants | Chosen for stops. |
| Memory bandwidth | Not built. The node's own ranks take most of it. |

A probe can miss a flap, so these findings count in 5 of 12 rounds. The others still need 5 in a row, since the program's own phases can cause them.

With the default `--slow-node-timeout`, one run each of `degraded-node-is-never-replaced` replaced the worker after 71 s for 3% loss, 71 s for 20 Mbit/s, 73 s for a
link that is down for 0.2 s of each second, and 72 s for stops half of the time. A healthy job with 3 workers, on 4 CPUs that other jobs loaded for part of
the run, replaced no node in 7 minutes.

Wrong guesses: the exchange was thought to measure only the link. On a loaded host healthy nodes took 5 to 25 ms, so the thread's wait for a CPU is now subtracted.
A throttled link was expected to show as slow, but its queue also delayed datagrams beyond their round, and it was drained as lossy.

Not detected: slow memory, one slow core, a link that stays above about 3 Gb/s, and an RDMA port without an IP address. No RDMA hardware was tried.

## Retrying an aborted epoch

The retry after a parity node's failure was immediate unless that node was the leader, which the founder
always is: the new leader restarted the interval's timer. The log now records that an epoch is overdue.
The first simulator check for it allowed 2 failure timeouts after a 2-timeout margin, and missed the
planted bug in 4,000 schedules; measured from the election with 1.5, it catches it.
