# Take over triggers min extra nodes

## Found by

Tester of Slurm.

## Symptom

`--min-extra-nodes` above the number of parity nodes, and a take-over in which one agent joins after the switch. No node
is lost. The case delays that agent by 3 s; without any delay it happened in 1 of 5 runs.

Expected: the program runs its 100 steps. Got: SIGUSR1 directly after `job_taken_over`; the program stops at step 21
with status 0, although the missing spare joins moments later. The campaign script then cancels its successor.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

core/protocol/src/coordinator/spares.rs, decide_node_shortage takes a non-empty `state.fenced` for a loss, and the
switch fences all previous nodes. find_due_take_over in handover.rs does not wait for the spares.

## Fix

`decide_node_shortage` counts only the fences of nodes of the current launch. The first fix, a flag that the switch reset,
caused [another bug](take-over-ignores-loss-below-min-extra-nodes.md).

## Cost

One more field in the job state.

## Test

Case `take-over-triggers-min-extra-nodes`.
