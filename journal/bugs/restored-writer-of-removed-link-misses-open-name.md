# The restored writer of a removed link misses an open name

## Found by

The list of known issues; reproduced by a developer.

## Symptom

A write through the descriptor of a removed name does not reach the other name, with status 0. Without the restore it ends the job.

## Cause

`removed_links.rs` watches that file only in the memory of the lost generation.

## Fix

Open; nothing was built. A stop at the restore would also end the jobs that never write through that descriptor.

## Test

Case `restored-writer-of-removed-link-misses-open-name`, which is expected to fail.
