# `fcntl` and `lockf` did not exclude other processes

## Found by
The developer of the first fix of `file-lock-not-exclusive.md`; reproduced by a tester.

## Symptom
A rank got a write lock on a file on which another process held one.

## Cause
The lock was on a working copy.

## Fix
That of `file-lock-not-exclusive.md`. A request that fails leaves the previous locks, and `F_GETLK` reports the other process.

## Cost
See there.

## Test
The cases `record-lock-not-exclusive` and `locks-exclude-ranks-and-other-process`.
