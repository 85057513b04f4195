# Nfs take over overwrites event log

## Found by

Tester of operator's tools.

## Symptom

`respare run --take-over` has the same `--events` file as the first command, on NFS 4.1, from another client. No fault.

Expected: all events of both commands, one JSON object per line. Got: 6 events missing and a torn line. In a Slurm
cluster on NFS, with separate batch hosts, a `job_taken_over` was missing in 2 of 2 runs.

Frequency: 3 of 3; control 0 of 1.

## Cause

`run_job` (cli/src/run/mod.rs) uses `EventWriter::open`, whose O_APPEND is not atomic between NFS clients; only agents
use `open_shared`. Both commands write while they overlap.

## Fix

`respare run` appends under the agents' lock. It collects the events that are already in its queue for one append, since
a start has one event per rank.

## Cost

About five NFS calls per batch of events; not measured.

## Test

Case `nfs-take-over-overwrites-event-log`.
