# `flock-not-exclusive-after-node-failure` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of file-lock-not-exclusive.
- Class: wrong result. Priority: P1. Promise: B11.
- Trigger: A node is killed while its rank holds flock(LOCK_EX) on a file. After the recovery the rank closes the file,
- and another process locks it. The rank's next flock(LOCK_EX | LOCK_NB) must fail. CONTROL=1 kills no node.
- Expected EAGAIN; the rank gets the lock.
- Cause: see journal/bug-file-lock-not-exclusive.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `flock-not-exclusive-after-node-failure`, which is expected to fail.
