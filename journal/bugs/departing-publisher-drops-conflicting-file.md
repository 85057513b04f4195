# Departing publisher drops conflicting file

## Found by

Tester of the core.

## Symptom

A saved epoch's publication waits for one worker's slow file system. Another process rewrites a file of that epoch, and
worker 0's host gets SIGTERM, as at a shutdown. The job continues on a spare.

Expected: status 1, and the program's version below `.respare`, as after SIGKILL of that host. Got: the job succeeds,
and the program's saved version exists nowhere. The only trace is a warning of the departing agent, which says that this
version stays.

Frequency: 4 of 4; control 0 of 3.

## Cause

`complete_interrupted_publication` (agent/src/ending.rs) calls `complete_publication` without testing for live agents.
That takes the live job's lock and applies the epoch with `is_late`, where `reject_change` only warns, and then sets the
progress. The live workers find the epoch published, and remove its sealed files. By reading, `kept_names` also skips
that epoch's removals.

## Fix

An interrupted worker 0 now continues the publication by the rules of a live job, so a conflict stops it and leaves the
epoch to the others. Waiting to be the last agent was rejected: on a shared file system that takes 15 s of the time
before SIGKILL.

## Cost

None.

## Test

The case `departing-publisher-drops-conflicting-file`.
