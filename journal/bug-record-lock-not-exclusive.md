# `record-lock-not-exclusive` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of file-lock-not-exclusive.
- Class: wrong result. Priority: P1. Promise: the behaviour of mpiexec.
- Trigger: Another process holds a POSIX record lock on a file. fcntl(F_SETLK) and lockf(F_TLOCK) of a rank that has
- opened it for writing must fail. CONTROL=1 opens it read-only and requests a read lock.
- Expected both locks to fail; both succeed.
- Cause: see journal/bug-file-lock-not-exclusive.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `record-lock-not-exclusive`, which is expected to fail.
