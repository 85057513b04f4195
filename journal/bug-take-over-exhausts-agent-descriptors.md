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

Open. The finder proposes: Reserve descriptors for a take-over's nodes, or refuse a join that the coordinator has none
for. `.max(1)` in `divide_host` also accepts a limit that has room for no lane: with 64 workers and a limit of 200 the
job starts, and fails without any fault. See also agent-descriptor-shortage-ends-job.

## Test

Case `take-over-exhausts-agent-descriptors`, which is expected to fail.
