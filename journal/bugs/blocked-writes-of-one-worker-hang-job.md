# Blocked writes of one worker hang job

## Found by

Tester of the core.

## Symptom

One worker's `write` and `fsync` on the shared file system block, while its metadata operations work, as when a client
of a parallel file system loses one storage server. Two spares are idle.

Expected: a spare replaces it after 15 to 60 failure timeouts. Got: no replacement, no outage and no epoch in 150
failure timeouts, while `status` reports full protection.

Frequency on 4d09dfa5: 2 of 2; control 0 of 2.

## Cause

The probe, `touch_directory` (agent/src/mount_probe.rs), only changes a directory's times. A seal, publication or rank
write that blocks is no evidence, whereas one that fails is (`replace_failing_writer`).

## Fix

While an epoch is late, the probes of all nodes also write a small file. A write that stays blocked makes the node
unresponsive, and the voters' writes show whether the whole site has the fault. See
[file-errors-design.md](../file-errors-design.md).

## Cost

Counted: one file of 4 KiB per probe, only while an epoch is 10 failure timeouts late. The replacement takes 35 to 45
failure timeouts, and longer if only one of many storage servers blocks.

## Test

The case `blocked-writes-of-one-worker-hang-job`.
