# Repeating a command with `--run-id`

## Problem

When a job loses its batch host, the program succeeds, but the rest of the script never runs. Cylc sees a failed task and runs the
whole segment again. With 132 nodes and a failure every 3 hours, that hits about 15% of the 60-hour runs.

## The record

A key's directory has numbered attempts, each claimed by an exclusive link, so two commands that start together run one job.
A launcher has no lock that other hosts can trust before its job exists, so it updates its claim's time each second, and is
replaced after 15 s without that. If it then returns, it finds its attempt closed, and fails.

## The stored stdout

| Option | Result |
|---|---|
| Copy what the launcher prints | It ends at the loss of the launcher, which is the case that matters. |
| Concatenate the ranks' logs | Another order than that of a run without a loss; with `--continue` they include earlier jobs. |
| Merge the launcher's journal and the agents' spool again | Chosen. The merger gives the same bytes for any order and repetition of updates. The journal is then not compacted, so it takes as much space as stdout. |

A take-over by a retry prints stdout from its start, unlike `--take-over`, since a retry has a new log or truncates the old one.
A retry leaves the lost launcher's job directory in place, because the agent that cancels the old Slurm job still reads it.

## What counts as finished

The first design stored every exit of the program. But a model answers SIGTERM or the stop flag by writing its restart and exiting
with 0. After `scancel`, a time limit or the loss of a PBS job's first host, a retry would have reported an incomplete segment as
finished. So any forwarded signal or stop request makes the attempt unfinished, and the retry does what it did without `--run-id`.
The event `stop_requested` was added for that. A status above 128 counts as a kill.

A failure of the program is stored like a success: a retry would fail in the same way, hours later.

## Result

Cylc 8.5.4 ran examples/cylc/flow.cylc on a Slurm of 7 nodes, whose batch host was killed after the second epoch of the first
cycle. Cylc saw the task fail and retried it. The retry printed all 15 progress lines and the digest of an undisturbed cycle, and started no rank.
