# `exclusive-create-not-exclusive-with-other-process` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of exclusive-create-not-exclusive-between-jobs.
- Class: wrong result. Priority: P1. Promise: the behaviour of mpiexec.
- Trigger: After a rank's mkdir has succeeded, another process's mkdir of that name must fail. With CONTROL=1 that process
- waits until the directory is published.
- Expected EEXIST in the other process; both calls succeed.
- Cause: see journal/bug-exclusive-create-not-exclusive-between-jobs.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `exclusive-create-not-exclusive-with-other-process`, which is expected to fail.
