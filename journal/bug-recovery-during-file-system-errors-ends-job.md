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

Open. The finder proposes: Probe the mount when `Supervisor::spawn` fails, and retry the start after an outage error.
`launch_missing_processes` ("cannot start a rank") has the same mistake, by reading.

## Test

Case `recovery-during-file-system-errors-ends-job`, which is expected to fail.
