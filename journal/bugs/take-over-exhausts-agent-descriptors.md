# Take over exhausts agent descriptors

## Found by

Tester of scale.

## Symptom

A hard `ulimit -n` that the start accepts and with which the job saves epochs, and then `--take-over`. The case has 64
workers and a limit of 300. It was first seen with a limit of 1024, and 254 Open MPI workers in one stripe.

Expected: the job moves, or the take-over or the start is refused. Got: the coordinator has no descriptor left, and
healthy nodes are fenced ("broken link", "silent", "Too many open files"). With 254 workers, each next coordinator
failed too: 112 fences, and the job ended with status 2. With 64 workers, the job ended in 1 of 4 runs.

Frequency on 4d09dfa5: 4 of 4; control (limit 1024) 0 of 2.

## Cause

`count_possible_lanes` (tools/cli/src/host.rs) counts one connection per node of one command, and gives all further
descriptors to lanes. A take-over doubles the nodes, and nothing checks the limit when they join. 128 workers had a peak
of 526 descriptors against an estimate of 365.

## Fix

`DescriptorNeed` counts one lane and a take-over. The start refuses a limit without room for that lane, and `--take-over`
refuses a limit of either launch that is too low, before any node joins. See
[resource-limits-design.md](../resource-limits-design.md).

## Cost

Near the limit a node has fewer lanes. A take-over first asks each node for its limit, and waits for up to 1 s for a silent one.

## Test

The case `take-over-exhausts-agent-descriptors`. `take-over-at-lowest-descriptor-limit` runs at the limits that the refusals
name.
