# Termination during a fault

## Problem

SIGTERM can mean that the whole job must end, or that one host shuts down. An agent decided that after one failure timeout (T), from
the absence of the signal in the log. Any fault that delayed the log thus ended all agents, and the program wrote no restart. Four
timeouts of 1, 3, 4 and 5 T each gave up long before the sender's SIGKILL.

The invariant: a request to end reaches the program if it can be served before that SIGKILL, and no other event asks it to end.

## Decision

| Part | Rule |
|---|---|
| One deadline | `JobConfig::get_termination_timeout` is 12 T, by default 24 s. It bounds the coordinator's wait in an outage, an agent's wait for the log, and the launcher's relay. |
| An agent's verdict | It takes a signal for its own host's only after T without an obstacle. The obstacles are a missing leader, a silent member that the leader sees, an outage of unreachable nodes, and a repair of its own stripe. |
| The coordinator | `decide_signal` is urgent. For the first 5 T, a shard under repair counts as intact. After that the signal is the job's, so a slow rebuild still leaves the program 7 T. |

The deadline does not follow Slurm's `KillWait`. That would need a setting that the launcher passes to all agents, also those that join.
A site with a longer `KillWait` thus gains nothing from it.

## Cost

A host that shuts down during such a fault exits up to 11 T later. A job in a permanent outage ends 24 s after SIGTERM instead of 10 s.
