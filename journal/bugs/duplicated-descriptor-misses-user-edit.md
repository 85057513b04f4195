# `duplicated-descriptor-misses-user-edit`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of open-descriptor-misses-user-edit.
- Class: wrong result. Priority: P1. Promise: O35.
- Trigger: A rank opens a steering file for reading and writing, and reads it through a duplicate of the descriptor after
- a user edit. CONTROL=1 edits the file before the open.
- Expected step_count=2000; got status 0 and the old value.
- Cause: see journal/bugs/open-descriptor-misses-user-edit.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

`dup`, `dup2`, `dup3` and `fcntl` start the watch of the new descriptor.

## Cost

One `fstat` and one `readlink` at its first read.

## Test

Case `duplicated-descriptor-misses-user-edit`.
