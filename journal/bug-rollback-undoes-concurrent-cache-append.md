# `rollback-undoes-concurrent-cache-append` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of rollback-undoes-other-process-cache-entry.
- Class: wrong result. Priority: P1. Promise: B11.
- Trigger: A rollback must not undo what another process has appended to a file in ~/.cache to which the job appends in
- every step. CONTROL=1 kills no node.
- Expected the other process's entry to remain; it is lost, with status 0.
- Cause: see journal/bug-rollback-undoes-other-process-cache-entry.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `rollback-undoes-concurrent-cache-append`, which is expected to fail.
