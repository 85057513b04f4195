# Regions refuse unclosed dev stdin

## Found by

Tester of fixes.

## Symptom

With regions, the initialization opens /dev/stdin, reads its parameters and does not close it (usual in Fortran); or a
command of the initialization reads it ('cat /dev/stdin').

Expected: Status 0, also after a restore, as on both earlier builds, where steps could even go on reading the open
stream across a restore. Got status 2 at the first checkpoint call. The upgrade note does not mention this stop.

Frequency: 4 of 4; control 0 of 1. 4d09dfa5 and 1c3bbe16 pass..

## Cause

preload/staging/src/descriptors/stdin.rs: the open is now a duplicate, so it moves descriptor 0, and the audit accepts
only the position at the process's start or at its own close of the duplicate.

## Fix

The audit accepts the position of the first checkpoint call, unless the process has read or duplicated descriptor 0 itself, which the preloaded library knows.
A step that moves the position still stops the job. As before, a step's read from the buffer of an open `/dev/stdin` is not detected.

## Cost

None.

## Test

Case `regions-refuse-unclosed-dev-stdin`.
