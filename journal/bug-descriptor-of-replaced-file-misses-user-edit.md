# `descriptor-of-replaced-file-misses-user-edit` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of open-descriptor-misses-user-edit.
- Class: wrong result. Priority: P1. Promise: O35.
- Trigger: A rank replaces a steering file. After its publication, the rank opens it for reading and writing, and reads it
- after a user edit. CONTROL=1 edits the file before the open.
- Expected step_count=2000; got status 0 and the job's own value.
- Cause: see journal/bug-open-descriptor-misses-user-edit.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `descriptor-of-replaced-file-misses-user-edit`, which is expected to fail.
