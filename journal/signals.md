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
| Count signals per rank, in the snapshot | Exact, but regions have no room for it, and each image format would need it. |
| A signal is a log entry that aborts the open epoch | Chosen. A saved epoch has seen exactly the signals that precede its commit. |

The price is that signals which come faster than an epoch takes prevent every epoch. The simulator sends
signals, counts them in each shard, and checks the count at every commit.

## The handler may not exist yet
The first epoch directly follows `MPI_Init`, and most models install handlers later. Repeating a signal as soon
as the ranks are restored would kill a program that had handled it the first time. So a signal waits until
`/proc/PID/status` shows that the rank catches or blocks it, and cuts are refused meanwhile. The wait is bounded,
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

SIGTERM has a second meaning: systemd sends it when one host shuts down, and slurmd when one node is set DOWN.
Forwarding it from any agent would turn the commonest planned node loss into the end of the job. It is the job's
if more than half of the shard holders have it, which the job could hardly survive anyway. An agent waits one
failure timeout for that verdict, and otherwise leaves.

A rank that Slurm signals directly can die before the log has the signal. The supervisor therefore reports
only the number, and the coordinator decides after its probe whether that was the program's end or a crash.

## Programs that test the flag
They have no handler, and 0.2.0 told their users to send SIGUSR1. A rank that uses the API gets SIGUSR1 only if
it catches it. Under Slurm, ranks still start with SIGUSR1 ignored, because `proctrack/linuxproc` signals them
directly; there an unmodified program without a handler survives a signal that would end it under `srun`.
