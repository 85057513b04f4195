# `repeated-read-misses-user-edit`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of open-descriptor-misses-user-edit.
- Class: wrong result. Priority: P1. Promise: O35.
- Trigger: A rank polls a steering file through one descriptor that is open for reading and writing. Each read must see
- the user's latest edit, also within one second of the previous read. CONTROL=1 reopens the file for each read.
- Expected each of ten reads to see the latest edit; got status 0 and old content.
- Cause: see journal/bugs/open-descriptor-misses-user-edit.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

A read of a working copy first inspects the original, at most once per 50 microseconds, and asks the agent if its length or times have
changed. `readv` and `preadv` do so too. A mapping still misses an edit until the next read or checkpoint.

## Cost

In two runs on a loaded host, a cached `pread` of a working copy took 0.1 to 0.2 microseconds longer up to 8 KiB, and 6.2 to 6.6 in
place of 4.0 to 4.4 microseconds for 256 KiB. Network file systems were not measured.

## Test

Case `repeated-read-misses-user-edit`.
