# The deterministic simulator

## Problem

The promises must hold at every instant of the protocol. A run of real processes takes seconds and cannot
aim at a window of a millisecond. The protocol has no sockets, threads or clock, so it can run unchanged
in simulated time.

## Design choices

| Question | Choice | Alternative, and why not |
|---|---|---|
| Where to cut | At `Node`'s inputs and actions, with models of the supervisor and the data plane | Simulating tokio (turmoil) would cover the agent too, but not memfds and child processes. Not built. |
| When to inject | At random times, and right after a few marks that each schedule draws | Uniform times alone rarely hit a window of one round trip. The gain was not measured by itself. |
| When a stop is allowed | The checker counts each stripe's failures from the injected faults. Nodes that the protocol fenced count only together with a fault that is still present. | Trusting the log's count would excuse a protocol that fences too much, as in bug 7. |
| More than m temporary faults | A profile of their own, in which the job must succeed | [P3](../docs/guarantees.md#promises) would allow a stop, and would have hidden bugs 6 and 7. |
| Planted bugs | Text substitutions in a copy of the sources, all in one build, selected by a variable | A feature flag puts fault injection into the protocol. One build per bug takes too long. |

A schedule has about 6,000 events and takes about 8 ms. 74% of the events fall in the running job, 20% in
the start-up and 6% after the end; 57% are message deliveries. The profile is flat (no function above
10%), so nothing was tuned. A schedule of 1,024 nodes took 13 s.

## Bugs found

A seed belongs to the commit on which it was found, shortly before the fix; any change to the protocol or
the simulator shifts the schedules. None of these bugs produced a wrong result: each was a needless stop, a hang or a false fence.

| | Seeds | Bug | Fix |
|---|---|---|---|
| 1 | 376, 406, 912 | Until 2m + 1 voters are promoted, the founder decides alone. Cut off for a few timeouts, it fenced placed members, or they dissolved, and it stopped a job that had not started. | 0d33b29: the loss of a placed node revokes the placement. Every member confirms before the output is claimed. |
| 2 | 341, 352, 621 | While the group forms, all nodes are spares, so a drain removed one at once, even the founder. | 0d33b29: a drain waits for the start. |
| 3 | 10638, 14044 | Caused by fix 1: a voter that was removed but still a member won an election, and led forever without a quorum. | ad77be3: it dissolves. |
| 4 | 12808 | A worker learned of the first epoch and of its abort together, so its ranks stayed in their first checkpoint call. Others finalized, so no epoch followed. | ad77be3: workers report that they are held, and the leader opens another epoch. |
| 5 | 15441 | A node was admitted just before a change of leader. The new leader never sent it the state, assigned it, and fenced it as silent. | ad77be3: it answers an update without a state by asking to join. |
| 6 | 14530, 25402, 62093 | A member with an outdated replica saw that most of its voters had exited, and gave up. They had been replaced. | ebcbac9: it gives up early only if each peer that it asks has exited or knows nothing newer. |
| 7 | 91248 | Lost messages made the leader fence two live voters of three in a row. A fenced voter stops voting at once, so the quorum was gone. | ceadab7: no fence may remove the quorum. |
| 8 | 39069, 57953 | Two groups admitted the same node. It joined the one that was still forming, and the job fenced it as silent. | 2e5368c: a node prefers an established job. |
| 9 | 48008 | The leader died while it announced the end. Its successor had known the end for a timeout and left at once, so two members reported "cannot recover" for a job that had succeeded. | 2e5368c: a new leader waits again. |
| 10 | 9464 | A forming group had once fenced the job's leader, ignored its announcements, and kept capturing nodes that joined. | 3f01179: a fence applies only to messages of the same job. |
| 11 | 712213 | An agent could send to the leader but never receive from it. It was admitted, assigned a vacant parity slot, fenced, and told so by other members, once per timeout. Each assignment aborted the open epoch, so the job never ended. | The leader admits only an agent that has heard from it. The trace was read to find the cause; the fix shifts the schedule, so the seed no longer replays it. |

Bugs 1 and 2 appeared in the first 2,000 schedules. Bugs 7 and 9 appeared once each in more than
100,000. Seven of the eleven are in start-up and joining; the commit and the rebuild had none.

## Checks that were changed

- "No fence without a fault" applies once the job is established. Before that, a founder that is cut off
  rightly drops members that it cannot reach, and they rejoin.
- The transient profile accepts a stop if more than m members of a stripe are impaired between the claim of
  the output directory and the start. A node that has not learned of the claim leaves its group after three
  timeouts. Closing this window of one round trip needs another phase, and no work is lost in it.
- A second job may start if the first one never did (seed 3945, without a shared file system).
- A parity node that had become a worker counted as two failures, and a broken link to it as none. Seed
  961721 was therefore reported although it was beyond the tolerance, and some schedules without spares
  received fewer faults than they could have. It now counts as one failure, and the link as another.

## 1,000,000 schedules

Seeds 0 to 999,999 on the protocol of commit ddda307: 6.2 billion events, 4.3 million faults and 137 CPU
minutes. There were two violations, bug 11 and the miscounted seed 961721, and no wrong output.

| Result | Schedules |
|---|---|
| Succeeded without a fault | 66,066 |
| Succeeded within the tolerance | 754,218 |
| Succeeded beyond the tolerance | 122,926 |
| Stopped by the log, or without a quorum, with a sufficient cause | 12,856 and 17,980 |
| Failed for the program's defect | 25,952 |

The rarest marks were a voter added after a log compaction (868), a fenced node that published (3,279)
and a restore that failed its checksum (4,478).

After both fixes, 280,000 further runs of schedules from the same range had no violation. The full range was not repeated.

## Planted bugs that were missed

The test requires each bug to be caught within 4,000 schedules. Four candidates were not:

| Planted bug | Finding |
|---|---|
| A rollback leaves the epoch open | No violation of any kind in 1,000 schedules. Nodes finish the epoch, or its deadline aborts it, before they start the next generation, so it seems to cost only time. Replaced. |
| A node skips the generation check of a rank's failure | The model's supervisor executed commands too promptly. With one command in eight delayed, seed 221 catches it. |
| A spare keeps the speculative shard of another stripe | Caught by seeds 8862, 13100, 13507 and 15569 of the first 16,000, which is too rare for the test. Replaced. |
| A speculation is adopted on another spare than its own | Not caught. The transfer should hang until its deadline and then start again, which no check forbids. Replaced. |

So the checks bound a delay only loosely: a bug that costs one transfer deadline can pass.

## Limits that it showed

- A drain is a failure of its stripe until the rebuild ends. With m = 1, one crash in that time stops the job.
- If a voter is silent rather than gone when the quorum is lost, the survivors wait for
  `--unrecoverable-timeout`, since the loss is not certain.

## A second million

Seeds 0 to 1,000,040 ran again after those fixes: no wrong output and one violation. In seed 430173 the
leader lost power while it announced the job's success, and the voters left before they had a new leader,
so nine members exited with status 3. A node that knows the outcome now tells any member that pings it.
That seed is a test; 30,000 schedules ran clean after the change. The four changed checks above were
reviewed by someone other than their author: the first three concern a job that has computed nothing, and
the fourth is stricter than before for links.

## A third million, with fresh seeds

Seeds 8,000,000 to 8,999,999 on fb3b735, run once by someone who wrote neither the protocol nor the
simulator: 6.2 billion events, 4,284,753 faults, 3,740,546 saved epochs and 138 CPU minutes.

| Result | Schedules |
|---|---|
| Succeeded without a fault | 66,359 |
| Succeeded within the tolerance | 767,371 |
| Succeeded beyond the tolerance | 109,078 |
| Stopped by the log, or without a quorum, with a sufficient cause | 12,893 and 17,867 |
| Failed for the program's defect | 26,427 |
| **Violated a check** | **5** |

None of the five had wrong output or lost a saved epoch of a running job. The causes were read from the
traces and the code. Commit 2c407d6 resolves all five, and each seed is a test.

| Seed | Fault of | Cause | Fix |
|---|---|---|---|
| 8635475 | Protocol | The leader was cut off as it committed the success. It returned and dismissed the voters 4 ms after they had elected a successor, which left before it had told three members. Those gave up with "cannot recover". With a shared file system they would read the finished marker and exit with status 0. | The leader of an ended job ignores `Dismiss`. |
| 8002582 | Protocol | Before the start, a spare was admitted 0.5 ms before the leader crashed. It founded a group of its own, and the job fenced it as silent. | A founder that is still alone dissolves its group on another job's `Update`. |
| 8006050, 8566486 | Checker | "P1: host lacks a shard", after the job had ended for the program's error. A dismissed node ignores `SnapshotCommitted`, and the retention check runs before its `Terminate` action. The trace omits messages, so the dismissal is inferred from its time. | No retention check after `Ended`. |
| 8588708 | Checker | Under constant partitions, the 9 required agents were not members together for 25 s, so the start was refused. That is intended since a rejoining agent no longer restarts this timeout. | 2c407d6 excused a refused start during any fault. The review found that too broad, so it was reverted, and the seed still fails. |

The second million reused the seeds of the first, whose failures had been fixed, so its single violation
understated the rate for new schedules.

## A fourth million, on 2c407d6

Seeds 9,000,000 to 9,999,999, run once in 40 ranges of 25,000 by someone who wrote neither the protocol nor
the simulator: 6.2 billion events, 4,281,776 faults and 3,752,767 saved epochs.

| Result | Schedules |
|---|---|
| Succeeded without a fault | 66,334 |
| Succeeded within the tolerance | 767,579 |
| Succeeded beyond the tolerance | 108,830 |
| Stopped by the log, or without a quorum, with a sufficient cause | 12,816 and 17,905 |
| Failed for the program's defect | 26,533 |
| **Violated a check** | **3** |

All three fail in the same way without the protocol changes of 2c407d6, so they are not regressions. **None
is fixed**, and the proposed fixes are untested. The causes were read from the traces and the code; the
traces omit messages.

| Seed | Fault of | Cause | Proposed fix |
|---|---|---|---|
| 9388780 | Protocol | The only seed node crashed during `Electing`. Another voter took over, and the group returned to `Forming`. The restarted seed node founded a second group, which the other restarted agents joined. Leaders announce only to seed nodes, and a group ignores an inferior group's announcement, so neither dissolved. With 6 agents in each group and 9 required, the start was refused. | Answer an inferior group's announcement with an announcement. |
| 9483293 | Protocol | The only seed node and three other members crashed just before the claim, and the three survivors ran the job. The seed node dissolved its new group at each announcement, and founded another before the next one, so no restarted agent joined the job. 3 s after the job's success they started a second job. There was no shared file system, so the claim did not stop them. The schedule ends at that violation, so the second job's output was not checked. | A dissolved node joins the leader that the announcement names. |
| 9356064 | Checker | Injected resets failed 57 consecutive encodings over 130 s, and the job stopped at its retry limit, as intended. The checker counts no reset as a failure. | Excuse that stop if every one of those encodings had an injected reset. |

## Closing the open violations

| Finding | Cause | Fix |
|---|---|---|
| Two groups never merge | Only the inferior group announced itself. | The superior group answers. A dissolving leader forwards the answer to its members, unless its group is complete and may have claimed the output. |
| The job runs twice | A dissolved seed founded again at once. | It first asks its successor, and a node that has heard of an established job founds no other. |
| `job_finished failed` after `succeeded` | A group that never started wrote its refusal to the shared log. | It does not if another job owns the output directory. |
| 57 reset encodings | Checker. | The stop is accepted if the injector has reset more transfers than the retry limit since the last commit. |
| New: "their agents have exited" for four live nodes | Adding a fault kind reshuffled the schedules, and seed 1741 showed it. A voter behind a refusing firewall marked nodes as gone, became leader after the repair, and counted the age of the marks as proof. | Refusals must repeat, expire, and restart at an election. The first two alone did not fix the seed: the refusals had really lasted. |

The four regression tests with fixed seeds could not fail, since any change to the protocol or the
scenario replays something else. Focused schedules with a coverage mark replace one. The races of two
others occurred 1 and 3 times in 8,000 focused schedules, so they are played message by message. The fourth
tested an exemption of the checker, "no retention check after the end", whose mark never occurred. The
exemption is now only the poll in which a node terminates, so there is less to excuse and that test is gone.

The frame tests built frames without a checksum. Once repaired, the one against real agents failed: the
decoder ignored bytes after a value, so random frames were valid drain requests. Such frames are now
refused, and the test omits frames short enough to be a valid request.

Nine bugs were then planted in the real binaries, behind an environment variable: no frame checksum, bytes
after a value, no check of the client's secret, no segment checksum, no scrub, no restart of an agent killed
before the start, no marker for a spare request, a slot drained twice, and no success after complete
publication. A test failed for each. The last one's test also failed without the bug: a worker without a
quorum gave up after 1,504 of its 2,000 final files, and now finishes them. Four of the history checker's
27 conditions never fired in its own tests, and have tests now. The tests of other crates were not mutated.

No single range of 1,000,000 was completed, because the host was overloaded. Three successive versions of
the protocol ran fresh seeds without a violation: 550,000 from 30,000,000; 350,000 from 40,000,000, after the
delay for refused cuts; and 200,000 from 50,000,000, after the change to the final publication.

## One range of 1,000,000, on 28 machines

Seeds from 60,000,000 gave six violations.

| Finding | Cause | Fix |
|---|---|---|
| Seed 60397551: a shard counts as lost although it was rebuilt | The report that its corrupt predecessor was dropped arrived after the rebuild, and removed the new copy from the leader's record. | The report names the dropped epoch. The seed is a test, with the mark `RebuiltShardReportedLost`. |
| Five false alarms | Checker: the deadline for retrying an aborted epoch restarts at an election, but a new leader commits its predecessor's entries before it reports its election. | The deadline also restarts when another host commits. |

## The resulting schedules

The faults are node and domain losses, faulty and slow nodes, pauses, partitions, lost and repeated
messages, failed ranks, flipped bits, failed requests for spares, and drain and stop requests. They come
at random times and right after protocol steps.

| Profile | Share | Faults | Required result |
|---|---|---|---|
| Fault-free | 5% | Requests, reset transfers, pauses of the whole job | Success, and no node fenced |
| Within the tolerance | 60% | Any, while a stripe has at most m failures | Success |
| Transient | 15% | Any pauses and partitions that end before the unrecoverable timeout | Success |
| Unrestricted | 20% | Any | Success, or a stop after more than m failures in a stripe |
A second range, from 70,000,000, gave two violations with one real cause: lost output. A bit flips in a saved
shard before it is published, and the supervisor's report is slow. Meanwhile the shard is rebuilt and the next
epoch is sealed, which holds only the later output. A worker now begins a snapshot only after the saved epoch's
publication has been confirmed. Delaying only `TakeSnapshot` was tried first and was wrong: a worker with a
snapshot does not repeat the publication. Both seeds are a test.

A third range, from 80,000,000, ran with that fix and gave two violations. Both are open.

| Seed | Finding | State |
|---|---|---|
| 80799933 | The job runs a second time. There is no shared file system. A seed is cut off before it learns that its group is complete; the others finish the job within 4 s; two late agents then give the seed enough nodes for another one. | Real. Letting a member of a complete group wait for `--unrecoverable-timeout` did not fix it, and gave 15 violations in 15,000 schedules that focus on the start. With a shared file system, the claim of the output directory refuses the second job. |
| 80747838 | An aborted epoch is retried 1.68 s after the network has healed; the limit is 1.5 s. The leader is a slow node, and three nodes are lost. | Not analysed further. |

## The two open seeds

**80747838 was the checker's error.** Raft's messages, added to the trace, showed that the leader had lost
its quorum on the unreliable network. Heartbeats that it had sent earlier arrived up to two timeouts late and
renewed the followers' leases, so no election succeeded for 1.7 s. Then the same host won. The deadline
of a retry restarts at an election, but the checker inferred one from a change of the committing host. It now
reads the election from the actions of the same poll, and that inference is gone.

**80799933 needs two groups that never meet to agree.** Only a quorum over a set that both know can do that.

| Option | Verdict |
|---|---|
| A majority of the node count that the options imply | Does not fix the seed. That count is 3; the first job ran on 2 hosts, and the second on the third and two late ones. Later spares are a feature, so no count is an upper bound. |
| The start needs the claims of all required nodes | Fixes the seed, but twice as many hosts still run the job twice. The assumption would stay. |
| An option for the number of hosts | The default would be wrong. |
| **Without a shared directory, the start needs the claims of a quorum of the seeds** | Chosen. The seed list is the one finite set that every agent knows, and a seed claims for one job only. Half of an even number counts if it includes the first, so two seeds tolerate the loss of the second. |

Only the last was built. The scenarios no longer force a shared file system when there are hosts for two
groups, and `--focus second-group` doubles the hosts. The price is availability at the start: in 67 of 19,000
schedules that aim faults at the start with one or two seeds, the first seed was lost for good in the round trip
of the claim, and a job that would have run is refused. The checker accepts that only if the available seeds are
no quorum. Groups that share a directory need no quorum, since its claim is exclusive. That was true only in the
simulator's model: a real directory accepts a later job, by default or with `--continue`. So an agent now refuses to claim
after another job that has claimed since its process started. Refusing after a job that was merely unfinished at that time
was rejected, because the next segment's agent on a host can start before the leader has recorded the end.

A job also ended as unrecoverable if more than m workers of a stripe died after they had published the final
epoch, while another stripe was still publishing. That was found by reading. The leader now fences nobody while every worker that
has yet to publish is alive and has its shard.

| Seeds | Code | Violations |
|---|---|---|
| 1,000,000 from 90,000,000 | 3808f4b with the changes above | 0 |
| 1,000,000 from 91,000,000 | 0ffc229, with signals, program endings and relayed updates | 0 |
| 750,000 from 92,000,000 | 44a6c38 | 1 |

In seed 92573529 the job never ended, and the last rule above was the cause. The only worker was faulty, but counted as
publishing, so a voter behind a broken link was not fenced; without that voter's removal, no quorum allowed the worker's. A faulty worker no
longer counts, and the seed is a test. Two clean millions had missed it.

## Seed 94045812: the limit between two commits

"No epoch was saved for 63 s", on 51407f7. A hundred pauses left the ranks of an uncoupled program up to 192 steps apart. All ranks
of an epoch must be at one step, and a rank cannot go back, so the cut is at the fastest rank's call and the slowest needed 45 s to
get there. One attempt missed its deadline of 30 s, and the next one, with 60 s, was saved. The checker allowed three times the
duration of 40 steps, whatever the real lead was. **The limit was wrong**: no protocol can keep it if the lead is large enough.

| Option | Verdict |
|---|---|
| Raise the constant | It would still be wrong for some lead, and weaker for all others. |
| Suspend the deadline while ranks approach the cut | Not built. It would have saved this seed's missed attempt, but not the wait, so a larger lead would still fail. It needs progress reports from the ranks. The missed attempts last less than twice the wait, and later epochs keep the longer deadline. |
| Excuse the measured time until the last rank is at the cut | It would excuse a cut that is too late, and a rank that the protocol holds wrongly. |
| **Derive the limit from the lead in steps** | Chosen. The checker reads the lead from the model's ranks, not from the protocol. It allows the longest step time for the lead and 8 more steps, and each deadline that is shorter than that. |

At the 8,775 commits that the limit applied to in seeds 1 to 12,000, it is lower than the old one 8,592 times, equal 183 times, and never higher. Two
liveness bugs were planted, and are now part of the test. These are the schedules of the first 4,000 that catch them:

| Planted bug | Old limit | New limit |
|---|---|---|
| The cut is 30 calls after the fastest rank's | 0 | 8 |
| An epoch opens 8 failure timeouts late | 0 | 7 |

The seed is a test, with the mark `SavedAfterLongCatchUp`.

## The planted bug that needed a focus

"An error exit fails the job without a probe" had become too rare for the default schedules. The first guess was that they lacked
dead peers, but the checker was at fault. Since a failed program's output is published, the wrong decision no longer ends the job at
once, and the rollback for the dead node usually withdraws it. The checker looked only at the outcome. It now rejects a committed
program failure in a program without a defect. That raises the schedules that catch the bug from 2 to 10 of the first 12,000, of which 3
are in the test's 4,000. The schedules are unchanged, so the seeds of earlier tests still replay.

## Fresh seeds with the new limit

A range from 95,000,000 was stopped after 450,000 schedules, with one violation. In seed 95328896 no epoch was saved for 4.8 s, with a
limit of 4.4 s, a minute after the last recorded fault. The trace showed delayed messages and a reset transfer. The injector made the
network unreliable before it asked whether the profile allows the fault, and recorded nothing if it did not. The old limit had been wide
enough to hide that. Omitting those delays would have removed faults from the schedules, so they stay and the checker now knows when they end. They
excuse no fence and no stop. The seed is a test.

Seeds 96,000,000 to 96,999,999 then ran once on 5d81f23, **without a violation**: 5.8 billion events, 4,152,700 faults and 3,463,878 saved epochs.

| Result | Schedules |
|---|---|
| Succeeded without a fault | 67,337 |
| Succeeded within the tolerance | 771,080 |
| Succeeded beyond the tolerance | 102,623 |
| Stopped by the log, or without a quorum, with a sufficient cause | 15,934 and 15,673 |
| Failed for the program's defect | 27,353 |

Signals then changed, so that they no longer abort an epoch. A range from 97,000,000 had three violations in its first 100,000 schedules, all
from the checker: if one transition committed an epoch and opened the next, it compared the commit with the signals that preceded the
next one. Seed 97062665 is a test. After that fix, on a298f12, the first 425,000 seeds from 98,000,000 had no violation.

## A planted bug that the general schedules missed

After the lease and the new verdicts on a lost job had changed the schedules, none of the first 4,000 general ones caught "a new leader waits a whole
interval to retry an epoch". Its check is unchanged. Of 600 schedules each, the bug shows in 3 of `dead-peer`, 3 of `take-over` and at least 8 of `no-spares`,
first at seed 43, and in none of five other foci. The test now looks for it in `no-spares`.
