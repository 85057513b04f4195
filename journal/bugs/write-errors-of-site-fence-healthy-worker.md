# Write errors of the whole site fence a healthy worker

## Found by
The review of [weakened tests](../weakened-tests.md), in the simulator.

## Symptom
Writes to the shared file system fail on all hosts for less than `--unrecoverable-timeout`, and the probe succeeds. The job fences a
healthy worker and uses a spare or a parity node. That happened in 90 of the first 1,500 schedules of `--focus outages`. The results were right.

## Cause
If only one worker has written since the restart, its errors look like a fault of its host. The coordinator replaces it to find out.

## Fix
Open, and not attempted. [The fault policy](../fault-policy.md) rejects a probe that writes, since it tests one storage server of many.

## Test
The simulator's test `write_errors_of_all_hosts_fence_no_worker`, which is expected to fail. The other schedules excuse one such fence per outage.
