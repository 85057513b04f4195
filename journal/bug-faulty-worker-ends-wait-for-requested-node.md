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

Open. The finder proposes: If the stripe can be decoded and a request is possible, wait as for an unreachable worker.
`decide_memory_shortage` uses the same function.

## Test

Case `faulty-worker-ends-wait-for-requested-node`, which is expected to fail.
