# One policy for faults that kill no node

## Problem

Clean deaths were handled, but an independent tester lost jobs whose saved epoch was intact, with two idle spares:

| Fault | Result in 0.3.0 | Case |
|---|---|---|
| MPI's network down for 45 s | Job lost, or 1,833 s lost in Open MPI 4's `MPI_Init` | `mpi-network-outage-stalls-recovery`, `silent-mpi-network-outage-ends-job` |
| The whole network down for 3 minutes | Job lost | `whole-network-outage-ends-job` |
| `EIO` on one worker, or on all | Job lost | `file-system-error-on-one-node-ends-job`, `file-system-errors-on-all-nodes-end-job`, `failed-publication-ends-job`, `repeated-seal-errors-end-job` |
| One worker's file-system calls block | All ranks stall, and `status` looks healthy | `file-system-hang-on-one-node-stalls-job` |
| Ranks keep crashing on one node | Job lost after 4 rollbacks onto that node | `crashing-node-is-never-replaced` |
| More nodes are silent than the parity | `status` says `running` | `status-reports-running-while-worker-is-dead` |

Every failure of a rank counted against the program, and each rollback followed at once.

## Decision

The coordinator attributes each fault from the members' reports:

1. If healthy nodes can replace all affected workers, it is theirs. They are fenced, and used last once they have rejoined.
2. Otherwise it is the site's. The log records an outage, which a new leader inherits. No failure counts and no rank restarts until
   the evidence is gone. One entry then ends the outage and rolls back.
3. Without evidence it is the program's, and has the old limits. The second crash on a node uses one of the 4 rollbacks to move the
   ranks. If they crash there too, no further node is tried.

The supervisor and the probes only report, so the simulator runs every one of these decisions.

## Options

| Question | Option | Finding |
|---|---|---|
| Node or site? | A majority of the nodes | One leaf switch takes a minority, but more than all spares. Replacing them one by one uses up the parity and cures nothing. |
| | **Whether all can be replaced** | Nodes recover at different times, so a straggler gets 15 failure timeouts. |
| When to restart without a network? | With a backoff | MPICH ignores an interface without a carrier, so it could continue on the management network for good. |
| | Only when the ports are back | A lost port that MPI does not use, and one crash, would lose a job that survived before. |
| | **Then, and once after half of the timeout** | A port also stops counting after 3 epochs of progress without it. |
| A network that forwards nothing | Any silent subnet is a fault | A firewall or a per-rack VLAN looks the same. |
| | **Only if it has worked** | Each worker probes once at the job's start: 16 datagrams of 9 KB with each of 4 peers. |
| After errors of the file system | Continue if no rank has failed | A program can ignore a failed write, and the next epoch would save that. |
| | **Always roll back** | It costs the work since the last epoch. |
| Errors that the probe misses | Probe by writing a file | That tests one storage server of many. |
| | **The failed seal or publication is the evidence** | A publication is repeated every 2 s. A seal needs a restart, so its waits double, up to an eighth of the timeout. |
| A mount that blocks everywhere | Stop at the timeout | `mpiexec` survives any such wait, and so did 0.3.0. |
| | **Wait without a limit, and start no epoch** | A cut would hold the ranks. |
| A mount that blocks on one worker | Replace after `--unrecoverable-timeout`, as before | 30 minutes with the new default. |
| | **After 15 failure timeouts** | It stays 60 after a fence or a server's outage, since NFS blocks single clients for its lease of 90 s. |
| A mount that blocks before the outage is known | Abort the open epoch | It releases only ranks that wait for the commit. A rank's own cut makes calls that block. |
| | Each worker probes before it holds its ranks | One slow answer would hold the other workers' ranks in every epoch. |
| | **All workers probe before the epoch opens, and abort** | One more round of reports per epoch. Before, epochs opened until the outage was recorded, after 4 to 12 failure timeouts. |
| A full disk | Restart after doubling delays, like other errors | The first restart discards the working copies. If nobody frees space, `unpublished` then lacks the result that it had before (`full-disk-names-no-unpublished-directory`). |
| | `statvfs` | It does not show a quota. |
| | **After a failed write, wait until a test file of 1 MiB fits** | The restarts remain for output that needs more. |
| `ESTALE` in a rank's call | Always an outage | A plain run gets it too if another host removes the file, and programs ignore that. |
| | **Only if the file works again, or its mount is stale too** | |
| SIGTERM in an outage | End at once | A short outage would cost the program its restart files. |
| | **End after 5 failure timeouts, if the program cannot respond** | A file system that only blocks does not count while the ranks live, since their own restart files can be the cause. |

All factors are choices, not measurements.

## Wrong guesses

- The straggler's time first ran from the last change of the affected workers. In 13 of 2,000 schedules the spares' ports returned a moment
  before the workers', and a healthy worker was fenced. It now also restarts when a replacement becomes possible.
- A new worker first did nothing until the file system's outage had ended. If it was worker 0, the others' publications waited for it, and their last
  error kept the outage open. A real run found that; the simulator's publications had been independent, and now wait for worker 0 too.
- One saved epoch seemed to prove that MPI does not need a lost port. Its cut can precede the loss.
- A worker with failing writes was replaced only by a spare. Without one, the simulated job waited until its timeout; a parity node now
  takes over after half of it.

## Related bugs

- **`step-timeout-restarts-deadlock-forever`.** The step of an image grows at every cut, so the epochs of a deadlocked program reset the limits.
  With `--step-timeout`, an epoch now counts as progress only if every rank has advanced since its restore.
- **A deposed leader rolled the job back without a fault.** Raft deposes it after half a failure timeout without a quorum, and it paused its ranks
  at once. Counting a whole timeout from the last acknowledgement is not enough, since the next election takes another half. It now also
  continues while most voters report to it. Tests: `deposed_leader` in the protocol.
- **`--stripe-width auto` ignored late agents.** The job started as soon as the widest layout had its nodes, so one failure domain could end it. While more
  nodes would separate the domains better, it now waits until none has joined for 2 failure timeouts. Test:
  `the_automatic_stripe_width_waits_for_a_late_agent_but_not_for_an_absent_one`.
- **`io-error-in-restore-ends-job`.** A rank that got `EIO` while it reopened a file counted as unrestorable, and the job ended with status 2. An independent
  tester found it. That failure now counts like a failed seal.
- **A crashing rank moved to a spare that was known to be faulty.** 2 of 19,000 schedules of `--focus outages` showed it: a host with a lasting `EIO` rejoined as the only
  spare, took the ranks, and was fenced again. Requiring a healthy spare for an optional replacement cured neither seed, since the last attempt is not optional.
  A node whose fault lasts now also comes after the healthy parity nodes. With both changes on 8b4422d1, seeds 1410007754 and 1410017613 pass the unchanged checker.
- **The last node to get its port back was fenced.** Seeds 1500100011 and 1502003474 of `--focus outages` showed it, 2 of 62,000. The log's outage had ended, since the ranks had advanced or
  all workers had their ports, and a drain then used a spare without one. Its failure looked like that of a single node. Remembering the end of the entry would miss an outage that
  has disturbed no rank so far, and a timer of the coordinator is lost in an election, as in the first seed. So each node reports for 15 failure timeouts that a port
  has returned, and a worker without its port then counts as the rest of an outage. A faulty worker is replaced up to that much later if another node's link flaps.
  Seed 2200276887 showed the same for errors of the file system, which now have the same rule.
- **Two more healthy workers were fenced for their ports,** in the next 225,000 schedules. In seed 2100195120 a program crashed just before an outage, which one worker noticed first; that fence
  now waits half a failure timeout. In seed 2100206549 the job had one worker, whose ranks need no network.
- **The checker forgot that a host stays faulty.** A fenced host rejoins as a new incarnation. In seeds 2100014605 and 2100120252 it became a worker again because no other node
  was left, and its second fence counted as unjustified. It is now unjustified only if the job had fenced that node for a fault, and a healthy spare or parity node was available.
- **A spare with a fault that no probe sees was preferred to healthy parity nodes.** That check showed it in seeds 2100252191, 2100260445 and 2100317157: its writes failed again, which cost up to half of
  `--unrecoverable-timeout`. A node that was fenced for a fault now comes after them even if it reports none. In seed 2100335332 the model was wrong: its agent forgot its node number, which the real one keeps.
- **`ignored-write-error-is-published`.** Only a full disk in `write` was reported. If a program ignored `EIO`, or an error that came in `fsync` or `close`, its incomplete
  file was published with status 0.

## Neighbors

Replacements put more than m members of a stripe on neighboring hosts (`spares-concentrate-stripe-on-neighbors`).

| Option | Finding |
|---|---|
| Spread the spares over the addresses | With two alternating stripes and m = 2, any 4 neighbors that include a spare already have 2 members of one stripe. |
| **Choose the spare that adds the fewest fatal groups** | A fatal group is m + 1 members of a stripe within m times the stripe count of hosts. It costs nothing, but the last spare is no choice. |
| **Hand one role to a spare whenever that lowers the count** | The old node rejoins as a spare. A parity node moves first, since a worker costs an epoch and a restart. |
| Lower the count to 0 | Stripes of unequal widths start above it, and would move at the start of a healthy job. The count at the start is the target. |

A host that has joined three times gets no role in this way. The node that has yet to rejoin must not cause a request for a spare, nor the stop of `--min-extra-nodes`.

## A long start or recovery

All ranks wait in `MPI_Init` for the last one, so "not computing" names every host. Each worker therefore also reports when all its ranks have reached
respare, and the coordinator names the nodes of the earliest incomplete stage. Test: `long-start-names-no-host`.

## Real outages

Each outage lasted 600 s, under the default timeouts, on eac9c6ff and a loaded host. Every job gave the stdout and the file of `mpiexec`.

| Outage | Library | Next epoch after its end | Rollbacks | Fenced nodes |
|---|---|---|---|---|
| MPI's network, on 7 hosts in namespaces | Open MPI, MPICH | 20.5 s, 12.0 s | 1, 1 | 0, 0 |
| The whole network, on those hosts | Open MPI, MPICH | 6.6 s, 6.4 s | 1, 1 | 1, 1: see below |
| A guest's server of NFS 4.1, and of NFS 3 | Open MPI | 17.6 s, 2.6 s | 1, 0 | 0, 0 |

With ranks that spin, a guest's clock had not covered the 600 s after 20 minutes, so that program sleeps between its `MPI_Test` calls.

A job of 4 spinning ranks with default options ran for 3,660 s on 4 CPUs, which it shared with compilers and other jobs. The host's load average had a median of 63 and a
maximum of 1,285. It saved all its 57 epochs, and had no fence, no drain and no rollback.

## The end of a network outage

After 600 s without any network, the new coordinator fenced its healthy predecessor in the moment of its election: with 7 hosts in namespaces, and on 138 machines, where a second
node followed for a broken link 2.6 s later. The predecessor's silence counted from before the outage, which is what makes the recovery from a leader's death fast.
The simulator had excused such fences, since a partition impairs its hosts.

| Option | Finding |
|---|---|
| Start every silence at the election | Each silent death of a coordinator costs one more timeout, and one timeout is too short for the broken link. |
| The 15 timeouts of other stragglers, after every election | The same, at a higher cost. |
| **A grace period once a contact returns after 4 timeouts or more** | That is an election after so long without a leader, or a member that could not be fenced. It lasts as long as the silence, and at most 8 timeouts. |

A node that has died silently during the outage is replaced that much later. An agent that has exited is not affected. Tests: `network_outage` in the protocol.

## Schedules with these faults

| First seed of `--focus outages` | Schedules | Code | Violations |
|---|---|---|---|
| 2,100,000,000 | 425,000 | With the rule for the last port | 15, which pass after the fixes under "Related bugs" |
| 2,200,000,000 | 325,000 | With those fixes, but not that for the file system | 1, which that fix addresses |
| 2,300,000,000 | 75,000 | With the grace period too | 0 |
| 2,400,000,000 | 150,000 | 019a259b | 0 |

No million has run on one commit: it takes about 10 CPU-hours.

## Many replacements

`--replacements 2000`, at 65,536 ranks on 512 workers, ended without a violation after 31 CPU-minutes, in a build with link-time optimization and with mimalloc. The job state then had 59,210 bytes, against 29 KB after 16.
In a profile of its first 25 s, 38% of the time had gone into serializing byte vectors one byte at a time; `serde_bytes` gives the same encoding. Those build options and that change cut 150 schedules of `--focus outages` from
7.6 to 5.5 CPU-seconds, in one run each, and were not measured apart.

## Not built

- A drain uses a spare with a lost port if too few have all of theirs, since MPI may not need it. Just after an outage of that network, this costs a further
  recovery.
- The simulator has no outage of the agents' whole network that ends at different times, so only the protocol's own tests cover the grace period.
- A rank stays in a cut if the file system starts to block between the probe and the end of its capture. Even for a program that uses no file, a capture
  opens each mapped file, such as the executable, and a blocked call cannot be abandoned. With the executable elsewhere, the cuts of three ranks opened the flag below 36 times.
- No epoch is saved while the file system is out, even if the program uses no file. A call on a path outside the launch directory also blocks, since it opens
  a flag in the staging directory.
