# A spare without the working directory is found only after its rebuild

## Symptom

On 70 hosts without a shared file system, a spare had started in another directory than the workers. It got a rank, rebuilt its shard
for 26 s, and then failed with "cannot return to the working directory". The job needed a second rebuild.

## Cause

Only the claim of a shared output directory compared the launch directories.

## Fix

The spare looks for the workers' directories once an image is saved, and leaves with status 2; see [long transfers](../long-transfers.md#spares-and-refusals).

## Test

Case `spare-without-directory-is-rebuilt`.
