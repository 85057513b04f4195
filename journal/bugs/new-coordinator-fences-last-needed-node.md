# New coordinator fences last needed node

## Found by

Tester of the core.

## Symptom

`--parity 1`. A worker that is no voter crashes during a network outage of 3.5 s, and the coordinator's port returns
after the others. In the campaign's run (seed 6129) it returned 0.3 s after the election. A SIGSTOP of the coordinator
for 10 s beside the crash does the same in 5 of 7 runs.

Expected: the job waits for the cut-off node and recovers, as it does if another voter returns last. Got: 20 ms after
its election, the new coordinator fences its live predecessor, whose shard the stripe needs. The status is 3: "stripe 0
lost nodes 0, 1 and tolerates 1".

Frequency: 8 of 8; control 0 of 4.

## Cause

`record_election` (protocol/src/coordinator/detector.rs) backdates only the predecessor's silence, and `update_members`
counts all others as heard at the election. So `decide_fence` sees one suspect, and its rule for more silent nodes than
the stripe can lose does not apply. The grace period begins only at an outage of 4 failure timeouts.

## Fix

A silent or faulty node is fenced only if its stripe can also lose the members that have not reported in this term. See
[job-loss-design.md](../job-loss-design.md).

## Cost

After an election, a fence can wait for up to one suspicion timeout.

## Test

The case `new-coordinator-fences-last-needed-node`.
