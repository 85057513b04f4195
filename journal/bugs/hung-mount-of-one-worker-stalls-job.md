# One worker's hung mount stopped the job

## Found by

Tester of node faults.

## Symptom

No epoch and no end, with two idle spares. `--step-timeout` rolled back onto the same node.

## Cause

Its agent kept sending heartbeats, and nothing watched the file system.

## Fix

The probe of lost-mount-of-one-worker-ends-job.md also reports a pending call. After `--unrecoverable-timeout` the worker
is fenced, if a quorum of the voters and a spare get answers. The timeout is long because clients recover at different
times from a server's failover. fault-policy.md has since shortened it.

## Cost

A client that stalls alone for that long costs a spare.

## Test

Case `hung-mount-of-one-worker-stalls-job`. `file-system-outage-fences-no-node` covers a hang on all hosts.
