# A slow save misses its deadline

## Symptom

A save below 10 MB/s per node was aborted although it moved data, and started again with twice the time.

## Cause

The deadline depended only on the shard's size.

## Fix

It counts from the last verified payload; see [long transfers](../long-transfers.md).

## Test

Case `slow-save-misses-deadline`, and the simulator's `--focus long-transfers`.
