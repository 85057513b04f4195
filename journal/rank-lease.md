# A lease for ranks

## Problem
Only the agent stopped the ranks of a node that might be fenced. With only the agent paused, old ranks ran 11 steps beside their
successors in the node-faults campaign, and 109 to 122 in the case `rank-of-paused-agent-runs-beside-successor`.

## Options
| Option | Verdict |
|---|---|
| A process per node that sends SIGSTOP at the deadline | Not built. It would also stop ranks between MPI calls, and their children. But a program can observe SIGSTOP, so every false expiry under load would need a rollback. |
| That process asks the other nodes whether it is fenced | Not built. It races with the successor, and fails in a partition. |
| **A deadline in the control block, checked in each send, collective and checkpoint call** | Chosen. Such a call may take any time, so a false expiry costs only the wait. |

At first the agent's control thread renewed the lease at every poll, for three quarters of the failure timeout, unless it had heard no leader for a
whole one. [Acknowledged leases](#acknowledged-leases) have replaced that.

## Wrong guesses
- The first version read `CLOCK_MONOTONIC_COARSE` through rustix. The image runtime builds rustix on libc and replaces libc's clocks, so a restored
  rank compared its continued clock with the agent's. On a host with a shorter uptime it would have waited forever. The case had passed for images; an unexpected
  system call number showed it. Images now call the vDSO, and the case's hosts have different uptimes.
- A rank can be in another time namespace than its agent, so the clock is `CLOCK_REALTIME_COARSE`.

## Measurements
The case passed 20 of 20 runs on a loaded host, with no overlapping step under images, checkpoint calls and regions, and no rollback after all agents were paused.
`call_cost.c` with one rank and Open MPI, in ns, alternating between two builds that differ only by the lease, on a fully loaded host.
The best runs differ by at most 15 ns, and the load moves a run by more.

| Call | Without | With |
|---|---|---|
| `MPI_Allreduce` | 96, 95, 95, 86 | 110, 85, 89, 88 |
| `MPI_Sendrecv` | 201, 332, 192, 254 | 214, 207, 332, 216 |
| `MPI_Irecv`, `MPI_Send`, `MPI_Wait`, per call | 81, 82, 77, 81 | 78, 79, 79, 97 |

## Overload and outages
A false expiry puts the ranks to sleep, which gives their agent the CPU.

At first the lease did not depend on a leader: an agent that had heard none for a failure timeout sent SIGSTOP, which needs a rollback. With 1,000 ranks on a
host with a load of 150 from other work, three rollbacks without a fence aborted the first three epochs. Now that agent ends the lease, and sends
SIGSTOP only 5 timeouts later. Without SIGSTOP at all, MPI's TCP connections could back off for as long again as the outage, and the ranks would poll throughout.
Test: `short_pause_needs_no_rollback`.

That stop had a gap. If it met the commit of a blocking epoch, all processes were continued for the copy, and ran until the rollback. Now only the ranks that
are still in the cut are continued, and none is released from it. Test: `ranks_that_were_paused_in_a_blocking_epoch_stay_in_their_cut`.

## Changes of files
| Option | Verdict |
|---|---|
| A timer in the rank that sends it a signal | SIGCONT discards a pending SIGSTOP, a handler interrupts the program's calls, and SIGKILL would cost a suspended job all its ranks. |
| Read the control block in `write` | The rank's children have none. |
| A request to the output service | Its one thread can block on the shared file system. |
| **A request to the supervisor, valid for 100 ms** | Chosen. Only a job with unprotected directories listens. |

## Acknowledged leases
Six bugs had one of two causes: the agent extended the lease on its own view, or a failed check counted as a valid lease. The invariant is that an old
rank's lease ends before its successor's first unstaged write. T is the failure timeout.

- Each report carries its sending time. An update grants 0.9 T from that of the last report that has ended the node's silence, so a fence for silence follows the expiry.
- A leader that is cut off together with a worker must not extend its lease. Each Raft heartbeat carries its sending time in the context that a follower
  echoes, which tells the leader up to when no successor existed. It subtracts the time since then from each grant. So a new leader knows that all
  earlier leases end 0.9 T after its election.
- A fence for a refusal, a link or a drain can precede the expiry, and so can a new leader's fence of its predecessor. The leader marks a worker's lease as exclusive
  1.125 T after its last grant to any fenced node, which allows for clock rates that differ by 20%. Jobs with unprotected directories wait for that mark.
- A grant that needs two slow round trips [expires on its way](bugs/delayed-leader-suspends-all-ranks.md). Without unprotected directories, the ranks therefore also
  run for 0.75 T from the arrival of each extension in a steady series. With them, 2 T of late grants count as a broken link to the leader.
- No timeout of the supervisor advances while the lease has expired.

| Option | Verdict |
|---|---|
| Echo the report's sequence number | The node would need a table of sending times. |
| Log the remaining time in the fence's entry | The leader grants further leases between the proposal and the commit. |
| Raft's `read_index` for the leader's quorum | It needs a further round of heartbeats per grant. |
| Let every job wait for the exclusive lease | It would add T to each recovery after a kill, although staging rejects the old rank's output. |

The simulator requires that two incarnations of a worker never hold exclusive leases at once, under all its faults and clock rates. Its clocks do not step.
`planted_bugs` shows that it needs the wait, the time of the election and the leader's quorum.

## Limits
A rank runs until its next such call, and a call that has passed its check completes. In a job without unprotected directories, a live node that is fenced for
another reason than silence can use a shared temporary directory until it learns of its fence, or for 0.9 T.
While an agent is stopped, a backward step of the clock by less than the time since the last renewal extends the lease by that step.
