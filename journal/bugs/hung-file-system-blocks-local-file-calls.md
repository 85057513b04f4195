# Hung file system blocks local file calls

## Found by

Tester of files.

## Symptom

The shared file system stops answering. The rank uses no file on it, and only calls `access` on a path of a local disk
in each step.

Expected: the rank computes on, as it does without that call. Got: at most 1 step in the 10 s of the outage, against 50
in under a second in the control.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

`may_be_staged_outside` in crates/preload/staging/src/locations.rs opens the flag `outside` in the staging directory for
every path outside the launch directory.

## Fix

Open. Two designs were rejected by reading. A flag in the agent's memory misses the write of another node. Skipping the
flag for a local path is wrong too: such a path is staged if a link in the launch directory leads to it, which only the
agent knows.

## Cost

None.

## Test

The case `hung-file-system-blocks-local-file-calls`, which is expected to fail.
