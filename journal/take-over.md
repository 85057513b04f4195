# Moving a job to the next allocation

## Problem

Most queues limit a job to less than a 60-hour run. A drain moved one node at a time: each worker restarted all ranks, and
the end of the first Slurm job ended the program on the nodes that had joined.

## Decision

A drain and a take-over are one handover. The job saves an epoch, and each departing node copies its shard to a successor
while the program runs. The votes then move one at a time, the leader's last, and one entry replaces all nodes. Until that
entry, a failure or a cancellation only cancels the handover.

Only the chosen option was built; the counts of transfers are derived, not measured.

| Option | Transfers in sequence from the cut | Result |
|---|---|---|
| Decode each shard, as drains did | 2 per worker, or per m workers | One generation each |
| Copy the workers, then encode new parity | 3 | Needs no change of the data plane |
| Copy every shard directly | 2 | Chosen. A copy is a rebuild with one source. |
| Switch the workers first, and the parity later | 2 | The job depends on both allocations for a whole transfer. |
| Copy early, then send the changes | At least 2 | An ocean model changes all of its state in every step. |

The program repeats the work that it does during the copy. The nodes of a waiting launch fill vacancies only as a last
resort, and at most m per stripe, so that its cancellation is a tolerated failure.

The old launcher passes the state of its stdout merger on in a file, so the outputs of the commands concatenate to that of one
command. If it is lost, the new one starts after the last gap in the spool.

`--on-finish` is claimed by an exclusive link in the job directory, and nobody takes a claim over: its holder may only be paused.

## Bugs

- A new leader has no reports, and took that for unfit successors. It cancelled the handover that had just elected it, so only
  43 of 1,154 simulated handovers were completed take-overs; afterwards 825 of 1,089. The checker now requires a complete launch to get the job.
- A refused `--take-over` removed the running job's directory, as a refused start removes its own. The case `take-over` found it.

## Limits

- If all new nodes are killed at once while they have most of the votes, and before the last entry, the job is lost. After SIGTERM
  they return their votes first.
- A take-over from a stripe whose workers hold parity pieces drops those, and rebuilds the rows on the new nodes.
- `--mpi-launcher srun` is refused.

## Open

- The pause has not been measured against a recovery (target: at most 1.5 times).
- docs/getting-started.md has no campaign script yet, and none has run through five time limits. The plan: the script submits
  `sbatch --begin=now+10hours job.sbatch --take-over`, runs `respare run "$@"`, and then cancels that job, a line which only the last job reaches.
- The drain of a joined node at its own stop margin has no test.
- An earlier form of `--focus take-over` with steps of up to 20 failure timeouts violated the liveness check of launches or P5 in at
  least 25 of 600 schedules. Four traces suggest that the checkers' fixed limits ignore such steps, which is not proven. The focus now
  has 60 to 120 ordinary steps. Repeat the long steps with limits that include the step time.
- The new cases have not had 20 runs under load.
- The expected failure `a_job_survives_a_second_crash_before_the_draining_node_votes_again` no longer reproduces with its three
  seeds, so that test fails. Votes move as before, so the bug is presumably still there, and the test needs new seeds.
- The planted bugs, the harness, the tests of the command and of the other crates, and the linters have not run on this change.
