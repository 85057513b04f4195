# `unpublished-file-flock-not-exclusive` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of file-lock-not-exclusive.
- Class: wrong result. Priority: P1. Promise: the behaviour of mpiexec.
- Trigger: A rank creates a file and holds flock(LOCK_EX) on it. Another process must not get the lock. CONTROL=1 creates
- the file before the job.
- Expected the other process's flock to fail; it succeeds.
- Cause: see journal/bug-file-lock-not-exclusive.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `unpublished-file-flock-not-exclusive`, which is expected to fail.
