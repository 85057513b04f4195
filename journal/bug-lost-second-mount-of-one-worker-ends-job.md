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

Open. The finder proposes: Test the directories of `list_remote_stagings()` too.

## Test

Case `lost-second-mount-of-one-worker-ends-job`, which is expected to fail.
