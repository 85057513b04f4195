# Forwarding signals

## Problem
Models write their restart when they get SIGUSR1 or SIGTERM. In 0.2.0 SIGUSR1 only set a flag that an
unmodified program cannot see, and SIGUSR2 and SIGTERM ended the job at once. A signal is also an input that a
rollback can undo: if the saved epoch precedes it, the model runs into its time limit.

## Exactly once in the timeline
| Option | Verdict |
|---|---|
| Each agent signals its own ranks | Reaches one node, and a spare knows nothing of it. |
| Send every logged signal again after any rollback | A model that writes a dump per signal writes it twice. |
| Hold a signal while an epoch is open | Exact, but a cut can wait for minutes on a rank in a long step. |
| A signal is a log entry that aborts the open epoch | Built first. Exact, but signals that came faster than an epoch prevented every epoch. |
| Abort once, and hold later signals for a doubling time | A program that waits for each signal before its next MPI call would get ever longer delays. |
| Commit only if all workers report the same count | Frequent signals still fall between two workers' snapshots. |
| Count signals per rank, beside the snapshot | Chosen. I had rejected it because regions have no room for a count, but the shard's manifest has. |

The log holds every signal, and each generation is told of all of them. A rank gets the n-th signal with a number unless its
count is already n. Ranks of one epoch may have different counts, as they may at any instant under `mpiexec`. The
supervisor sends nothing to a rank from its arrival at the cut until its release. An image records its pending signals
before the supervisor knows of the arrival, so a three-state lock in the control block orders the two. Repeated signals
follow each other only once the previous one is no longer pending, since the kernel would merge them. SIGTERM still aborts
the epoch, because a blocking one could use up the time until SIGKILL. The simulator checks at every commit that each
count covers the signals from before the epoch opened.

## Signals that the ranks get directly
`proctrack/linuxproc` signals all descendants of `slurmstepd`, and `proctrack/cgroup` by default only its children. At the first
kind of site, ranks got each signal twice.

| Option | Verdict |
|---|---|
| Read the site's configuration | Depends on the version and on the kind of signal, and misses `kill` to a process group. |
| Move the ranks out of Slurm's reach | Defeats the site's process tracking. |
| Drop the copy by its sender, in the rank | Misses `sigwait`, `signalfd`, scripts and static programs. |
| Roll back after every direct signal | Exact, but loses an interval's work just before the time limit. |
| A probe process beside the ranks | Chosen. What it gets, they have got, and it adds to their counts. |

The probe blocks the three signals, and the supervisor reads its pending set from `/proc`. A probe that reported through a pipe
could be late under load, after a snapshot that holds the signal's effect. Only a new probe has an empty set, so it is
replaced after each signal. Another node's copy can reach the log before Slurm reaches this node. A signal from a scheduler
therefore waits for the probe: 250 ms after this node's agent has got it, or else 2 s.

A direct signal cannot be delayed, which leaves three cases. During a snapshot, it refuses that epoch. During a restore, or if
it kills a rank whose handler a rollback may have undone, the job rolls back and the logged signal is sent in the usual way.
At first that counted as a crash, and a campaign with ten signals a second beside a kill ended its job after four. It now has
its own limit of 256, and the recovery completes in the first pause between signals. What remains is a sender that stalls between a rank and
its probe for a whole snapshot, or for over 250 ms between the agent and its probe.

## The handler may not exist yet
The first epoch directly follows `MPI_Init`, and most models install handlers later. Repeating a signal as soon
as the ranks are restored would kill a program that had handled it the first time. So a signal waits until
`/proc/PID/status` shows that the rank catches or blocks it. The wait is bounded,
because a program without a handler must die as it does under `mpiexec`: one failure timeout from the start of the
generation, and for a repeated signal two checkpoint intervals more, which covers the undone work. Using the long
bound for every signal of a later generation was the first plan; it would have delayed SIGTERM by 20 minutes.

A campaign of 30 runs with kills beside signals then failed once: a new SIGTERM came while the ranks repeated the
work before their handlers, and killed them. So the long bound also applies after a rollback to the first epoch, and
behind a signal that still waits. A gap remained if a later epoch preceded the handlers and a new signal arrived
while that work was repeated. I thought that closing it needed the ranks' handlers in the log, since a spare has never
seen them. It does not: one rank that dies ends the job, so the spare can always take the long bound. A worker reads
its ranks' masks when a generation ends, and keeps the short bound for a signal that was neither caught, blocked nor ignored
at the end of any generation. SIGTERM to a program without a handler is thus delayed only if no worker has that knowledge,
as in a job with one worker.

## Who has received it
Slurm signals all agents, and with `scancel --full` the launcher too, within milliseconds. Numbering the
signals per agent loses one that is later sent to another agent. A signal now carries its receiver and its
time, and those of different receivers within 2 s are one. This needs clocks that agree within 2 s; if they do
not, the ranks get the signal more than once.

At first one logged signal stood for any number of another receiver's signals in those 2 s. A second signal was then lost unless the first
one's receiver got it and lived, and so was the second of two `respare stop --signal` commands. Tests reproduced both. A signal now also
carries how many with its number its receiver has had in the current burst, and it is new while the log has no more than that for the burst's
time. The request of a command has no receiver and matches only itself. One signal to agent A and another to agent B within 2 s remain
one: nothing tells them from a broadcast.

SIGTERM has a second meaning: systemd sends it when one host shuts down, and slurmd when one node is set DOWN.
Neither `srun` nor `mpiexec` forwards a signal that one task or one daemon has got; they lose that node. Users run
respare so that this does not end the job.

| Option for SIGTERM to a minority | Verdict |
|---|---|
| Forward it | The commonest planned node loss would end the job. |
| The node leaves | Built first. It loses the work since the last epoch although the node gave notice, and 3 of 66 nodes end the job without a restart file. |
| Drain the node, and forward the signal if the job cannot survive the loss | Chosen. |

So the signal is the job's if more than half of the shard holders have it, or more of one stripe than its parity. An agent waits one
failure timeout for that verdict. A worker then asks for its drain, and leaves after 10 more in any case, before Slurm's default SIGKILL.
If the probe shows that its ranks have got the signal too, they may be writing their restart; then no epoch is saved, and the node leaves at once.

A rank that Slurm signals directly can die before the log has the signal. The supervisor therefore reports
only the number, and the coordinator decides after its probe whether that was the program's end or a crash.

## The `srun` of `--mpi-launcher`
It is a descendant of an agent, so `proctrack/linuxproc` signals it too, and at SIGTERM it asks for its step to be killed. After a plain
`scancel` the step survived that. After `scancel --signal=TERM` it was killed, the job failed, and no rank wrote its restart.

| Option | Verdict |
|---|---|
| Start `srun` with SIGTERM ignored or blocked | Not tried: it sets up its own handling of signals. |
| Let the ranks go on without the launcher | `MPI_Finalize` needs the process manager, so the status would be wrong. |
| Start `srun` from an orphan in its own process group | Chosen. The orphan terminates it when the agent's child dies. The ranks stay in Slurm's tracking. |

A site that signals every process of the cgroup still reaches `srun`; that was not tried.

## Programs that test the flag
They have no handler, and 0.2.0 told their users to send SIGUSR1. Under Slurm it therefore started every rank with SIGUSR1 ignored,
so an unmodified program survived a signal that ends it under `srun`. Now the API's initialization ignores it, unless there is a
handler. A program with 0.2.0's library linked in dies of a direct SIGUSR1; the job rolls back, and then sees the flag.

## A signal waited for the open epoch
The participant issued `SendSignal` only while it had no snapshot. So a rank that waited for SIGUSR2 without MPI calls got it
at the epoch's deadline, 27 s late. `send_signals` now runs during an epoch too, and `replayed-signal-precedes-late-handler`
checks that no epoch is aborted first. The case now takes 8 s instead of 35 to 37.

## Copies and repetitions cannot always be told apart
`signal-deduplication-depends-on-clocks` expects one signal if two agents get it 2.5 s apart, and two if they get it 1.5 s apart.
A signal carries no identifier, and both have the same sender, so only the delay differs, and the wrong way round. No rule
gives both answers. `respare stop --signal` and a signal to `respare run` alone have one receiver, and are exact.

That holds for this case's sender. Strictly, a rule that merges the later copy and separates the earlier one passes the case, but it is wrong
for the commonest broadcasts. The mistake was to generalize: a signal does carry its sender, and slurmstepd signals all agents of a job. So an
agent numbers the signals that it gets from a process of that name, and the n-th one of each agent within a minute is the same signal.
That is the late copy which a job meets in practice, behind an unresponsive node. Test: `slurm-late-signal-copy-counts-twice`.
Left: where Slurm signals the ranks too, those of the late node get the forwarded signal and then their own; and with `scancel --full`, a
late copy is matched only if an agent's signal, and not the launcher's, reached the log first.
