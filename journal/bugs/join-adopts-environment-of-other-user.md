# An agent with `--join` adopted the environment of another user's job

## Found by

Tester of operator's tools.

## Symptom

Two users share a launch directory, and the first makes a job directory readable. The second runs `respare agent --join` there. A
child of that agent loaded the first user's `LD_PRELOAD` library with the second user's id.

## Cause

`adopt_launch` did not check the owner, and precedes the admission.

## Fix

`adopt_launch`, which `--take-over` uses too, refuses a staging directory of another user.

## Cost

None.

## Test

Case `join-adopts-environment-of-other-user`.
