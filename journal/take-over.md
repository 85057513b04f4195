# Moving a job to the next allocation

## Problem

Most queues limit a job to less than a 60-hour run. A drain moved one node at a time: each worker restarted all ranks, and
the end of the first Slurm job ended the program on the nodes that had joined.

## Decision

A drain and a take-over are one handover. The job saves an epoch, and each departing node copies its shard to a successor
while the program runs. One entry then replaces all nodes and votes. Until that entry, a failure or a cancellation only cancels
the handover.

Only the chosen option was built; the counts of transfers are derived, not measured.

| Option | Transfers in sequence from the cut | Result |
|---|---|---|
| Decode each shard, as drains did | 2 per worker, or per m workers | One generation each |
| Copy the workers, then encode new parity | 3 | Needs no change of the data plane |
| Copy every shard directly | 2 | Chosen. A copy is a rebuild with one source. |
| Switch the workers first, and the parity later | 2 | The job depends on both allocations for a whole transfer. |
| Copy early, then send the changes | At least 2 | An ocean model changes all of its state in every step. |

The program repeats the work that it does during the copy. The nodes of a waiting launch fill vacancies only as a last
resort. No handover starts while an epoch is open or its retry is due, or while workers hold parity.

The new launcher continues from the old one's [stdout journal](launch-end-design.md), so the outputs of the commands concatenate
to that of one command.

`--on-finish` is claimed by an exclusive link in the job directory, and nobody takes a claim over: its holder may only be paused.

## The commit point

At first the votes moved one at a time before the last entry. The successors thus voted while they were still spares, and SIGKILL to
all of them ended a job that had not moved yet.

| Option | Verdict |
|---|---|
| Move the votes one at a time after the entry | The old nodes suffice before it. But a group of 2m + 1 old voters and one new one does not survive m old failures and one new one. |
| End the Raft group with the entry, and start a new one | Needs its own protocol to tell the new voters, and a group number in every message. |
| The entry starts Raft's joint consensus | Chosen. The library changes the configuration when it applies an entry, so the old majority commits it alone, and each side then survives m failures. |

The successors of voters are learners first, so their last acknowledgement directly precedes the entry. The departing voters are fenced by it
and kill their ranks, but vote for two more entries: one leaves the joint consensus, and the next proves that a majority of the new voters
knows that. Only then is the previous command told to end.

Some message of the new nodes is the last before the decision, in any protocol. A SIGKILL after that message counts as one after the switch,
although `job_taken_over` is not written yet. The first command then exits with 3 and names that cause.

A signal to the waiting command asks the log to cancel its launch. If the switch came first, the signal is the job's. Before, the command
decided by what it had heard, and killed agents that already had the job.

## A rebuilt program

A campaign lasts for days, in which users rebuild their model. A joining agent inspected the new file, and was refused.

| Option | Verdict |
|---|---|
| Copy the program at the start of every job | Every job would pay, and the libraries would still be missing. |
| Inspect the copy that the agents store when a node joins | The refusal precedes the join, and the loader lists other libraries for a copy in another directory. |
| Ask a voter, which stores the copies and then returns its own description of the program | Chosen. Spares that join do the same, so the copies now exist before a new node can get ranks. |

I had assumed that the stored copy runs like the held file. Its `$ORIGIN` differs, so the first test lost the job after the switch. An executable
that contains that word is now copied to an unnamed file in its former directory, and the agent is refused if that fails for the command's own executable.
That copy was first made only for the command's executables; a tester lost the job with a wrapped program under regions, which my test had run as an image.
Test: `take-over-after-rebuild`.

## Bugs

- A new leader has no reports, and took that for unfit successors. It cancelled the handover that had just elected it, so only
  43 of 1,154 simulated handovers were completed take-overs; afterwards 825 of 1,089. The checker now requires a complete launch to get the job.
- A refused `--take-over` removed the running job's directory, as a refused start removes its own. The case `take-over` found it.
- The first design gave a waiting launch at most m roles per stripe, so that its cancellation was a tolerated failure. The workers
  could then hold parity at the switch, and the rebuild of those rows expected the digest of the pieces, which whole shards do not
  have: 2 of 1,500 schedules of `--focus take-over`. The 299 schedules of the test had missed it. An epoch without pieces would have
  left such a stripe unprotected during the copy, so the waiting launch now fills every vacancy first. 6,000 schedules then passed, and 12,000 of `--focus drain`.
- The event log gave a successor its ranks before it fenced the departing node, which the harness refused.
- The crash of a successor with a vote did not mark the first stripe as degraded. With m = 1, the crash of another voter 11 ms later
  stopped the job, apparently within the tolerance: 1 of 2,500 schedules. Three or four voters cannot survive two crashes, so the first one now
  counts until `redundancy_restored`, in the product and in the checker.
- The `--stop-signal` of a time limit was the same log entry for every launch, and the same as that of `--min-extra-nodes`. A model
  that writes a restart and continues thus got no signal before a later time limit. Each launch now has its own.
- On one host, the new agents used the first command's copy of stdin, which that removed at its exit, so the next restart of rank 0
  ended the job. The new command now has its own copy, and refuses a pipe that has data and has not ended. The case `take-over` reads stdin.
- On one host, only the new launcher recorded the switch, so its pause made the old command exit with 1 and run `--on-finish`. Now the new agents
  record it, and the departing voters report it. That report first lacked the launch's index, so a later launcher took it from the spool for its
  own end. Tests: `take-over-paused-launcher`, `slurm-take-over`.

## Measurements

All ran on 4 cores of a host with a load average of 60 or more.

**Pause.** docs/performance.md has the times. The ranks stand still for 0.35 to 0.60 times a recovery, against a target of 1.5. With
the repeated work, a take-over costs 2.7 to 3.6 times a recovery: it has two transfers, and a recovery has one. The recovery's own
repeated work is not counted.

**Campaign.** The script of docs/getting-started.md ran FESOM2 (the pi mesh, 9 days, 2 ranks) with one XIOS server on Slurm 22.05, with 20 nodes in
namespaces, 6 nodes per job, a time limit of 1 minute, and each successor after 25 s. Two calls in FESOM2 were changed, so that XIOS splits
`MPI_COMM_WORLD` without OASIS. The run took 604 s and 24 jobs.

- Killed during a take-over: two new nodes, an old parity node, an old worker, and the old batch host, which was a worker too. One more
  kill came after the switch.
- `--on-finish` ran once, the last job was `COMPLETED`, and no job or job directory remained.
- One `srun` wrote 259 files, and 254 are identical, among them all 237 netCDF files. Four have timings. One binary restart differs in 2
  bytes of an uninitialized array: `MALLOC_PERTURB_` fills those bytes under `mpiexec`.
- The concatenated stdout has the same 16,467 lines, when sorted and without their numbers, which include timings.

With the switch in one log entry (0fbabfdd), 4 model days went through 9 such jobs in 224 s, with kills of an old worker, two new nodes, the old batch host and an old
parity node. All 107 netCDF files equal those of one `srun`. The four files with timings differ, and so do 2 bytes of the same binary restart.

**Cancellation.** On one host, 17 take-overs got SIGTERM, SIGINT or SIGKILL at random moments, and 7 lost two random nodes. All but one
gave the reference's output; that one was a SIGKILL while the votes moved. Under Slurm, `scancel` within 40 ms of the epoch's start or commit left the first
job running 12 times, 4 of them after votes had moved. Twice it came after the switch, and cancelled the program.

## Limits

- `--mpi-launcher srun` is refused.

## Long steps

Steps of up to 20 failure timeouts violated a fixed limit of the checker; see [the review](weakened-tests.md#long-steps-in-a-take-over).

## FESOM2's 822 bytes

One run under kills differed from `mpiexec` in 822 bytes of the restart `t_tracer.1`. A tester of the clients got the same 822 without any checkpoint. They are in an array
that the model allocates and never initializes (`edge_flux`), and under `mpiexec` with `MALLOC_PERTURB_` they all hold the fill byte. With that variable on both
sides, three runs as an unprivileged user on several hosts, with 17 faults, gave `mpiexec`'s files, except for one file of timings.
