# A restore of regions repeats what Python has buffered of stdin

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

Steps read lines of an open `/dev/stdin`. After a restore they get the first lines again, with status 0.

## Cause

No system call shows how much of its buffers Python has consumed.

## Fix

Open. [The attempt for C++](regions-restore-rereads-cpp-stdin-buffer.md), since undone, did not reach this case: Python's refill
is the same call as `os.read`, which must not be shortened.

## Test

Case `regions-restore-rereads-python-stdin-buffer`, which is expected to fail.
