# `exclusive-create-not-exclusive-between-launch-directories` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of exclusive-create-not-exclusive-between-jobs.
- Class: wrong result. Priority: P1. Promise: the behaviour of mpiexec.
- Trigger: Of two jobs with different launch directories, only one may succeed with mkdir on a path. With CONTROL=1 both
- have the same launch directory.
- Expected members 1 and 2; both jobs claim member 1, with status 0.
- Cause: see journal/bug-exclusive-create-not-exclusive-between-jobs.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `exclusive-create-not-exclusive-between-launch-directories`, which is expected to fail.
