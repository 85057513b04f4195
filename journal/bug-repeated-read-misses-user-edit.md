# `repeated-read-misses-user-edit` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of open-descriptor-misses-user-edit.
- Class: wrong result. Priority: P1. Promise: O35.
- Trigger: A rank polls a steering file through one descriptor that is open for reading and writing. Each read must see
- the user's latest edit, also within one second of the previous read. CONTROL=1 reopens the file for each read.
- Expected each of ten reads to see the latest edit; got status 0 and old content.
- Cause: see journal/bug-open-descriptor-misses-user-edit.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `repeated-read-misses-user-edit`, which is expected to fail.
