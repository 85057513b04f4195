# Take over to smaller nodes loses job

## Found by

Tester of memory.

## Symptom

The second command of a take-over has less memory, as on another node type or with a forgotten --mem: enough for the
copies of the shards, but not for the restored ranks.

Expected: the take-over is refused, and the healthy first job continues. Got: the switch happens, the first command
exits with 75, the OOM killer ends the rank after every restore, and the job ends with status 2.

Frequency on 4d09dfa5: 4 of 4 runs had OOM kills after the switch, and 3 lost the job; control 0 of 2.

## Cause

protocol/src/coordinator/handover.rs `is_fit_successor` and successors.rs `assign_successors` ignore
`memory_budget_bytes`, which the new nodes report, although it is below the saved state and its snapshot.

## Fix

A handover that moves ranks takes only spares with the budget for a restore, or with about that of the current workers. The leader
refuses the other nodes of a waiting launch, whose command exits with 2. See [admission-design.md](../admission-design.md).

## Cost

None.

## Test

Case `take-over-to-smaller-nodes-loses-job`.
