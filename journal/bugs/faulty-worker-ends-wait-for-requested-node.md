# Faulty worker ends wait for requested node

## Found by

Tester of the core.

## Symptom

With `--spare-command`, no spare or parity node is left, the parity is on the workers, and a worker's RAM directory is
full at a rollback.

Expected: the job waits for the requested node, as it does if that worker dies. Got: it fails at once with "node N:
cannot write to ... --ram-directory".

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`decide_faulty_node` (coordinator/faults.rs) ends the job if `can_lose` is false, also when only a replacement is
missing.

## Fix

If the stripe can be decoded and a node can be requested, the detector counts a faulty member as unreachable, so the job
waits as for a dead one. See [job-loss-design.md](../job-loss-design.md).

## Cost

Such a job keeps its nodes until `--spare-timeout` if none joins.

## Test

The case `faulty-worker-ends-wait-for-requested-node`.
