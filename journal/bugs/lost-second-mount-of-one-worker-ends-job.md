# Lost second mount of one worker ends job

## Found by

Design review, then a tester.

## Symptom

`RESTART` links to a second shared file system, and one worker's host unmounts it. The job has a spare.

Expected: that worker is replaced. Got: status 1 with a false reason: a working copy "was changed from outside the job".

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`MountProbe` (agent/src/mount_probe.rs) and `Server::check_mount` (staging/src/server.rs) test only the job's first
staging directory.

## Fix

`check_mount`, and the probe that precedes the report of an error, also test the remote staging directories. One that is
absent while its recorded mount point is no mount is a fault of the node. See
[file-errors-design.md](../file-errors-design.md).

## Cost

Counted: one listing per seal, and one lookup per call and remote staging directory.

## Test

The case `lost-second-mount-of-one-worker-ends-job`.
