# `inherited-descriptor-misses-user-edit`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of open-descriptor-misses-user-edit.
- Class: wrong result. Priority: P1. Promise: O35.
- Trigger: A wrapper opens a steering file for reading and writing, and the rank reads the inherited descriptor after a
- user edit. With CONTROL=1 the rank opens the file itself, after the edit.
- Expected step_count=2000; got status 0 and the old value.
- Cause: see journal/bugs/open-descriptor-misses-user-edit.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

The first read of a descriptor that the process has not opened, and that lacks `FD_CLOEXEC`, checks whether it is a working copy.

## Cost

Up to three system calls at that read.

## Test

Case `inherited-descriptor-misses-user-edit`.
