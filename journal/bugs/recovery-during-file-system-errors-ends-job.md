# Recovery during file system errors ends job

## Found by

Tester of the core.

## Symptom

The shared file system returns EIO on all hosts for 6 s, and a worker dies before its successor has probed the mount (up
to 2 s on a voter or in a recorded outage, 16 s on a spare). `--parity 1 --spares 0`.

Expected: the job waits, and recovers. Got: status 2, "cannot start the supervisor of the ranks: ... Input/output
error". With the default layout a healthy spare exits with 2 instead (7 of 7; both spares in one campaign run).

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`Received::Supervisor(Err)` in agent/src/incarnation.rs becomes `NodeFault` without `probe_before_error`. The guard in
`command_generation` needs a recorded outage and the node's own `mount_fault`, and `decide_node_fault` ignores outages.

## Fix

`repeat_during_outage` starts the supervisor again for as long as the probe finds a transient fault, which the
coordinator then handles. A rank that cannot be started during an outage fails its generation, and no longer its node.
See [file-errors-design.md](../file-errors-design.md).

## Cost

A start that fails for another reason is tried twice.

## Test

The case `recovery-during-file-system-errors-ends-job`.
