# Failed flock counts as held

## Found by

Design review, then a tester.

## Symptom

The agent's `flock` of the published file fails once with `ENOLCK`, which a seccomp listener injects.

Expected: the program's call fails or is repeated, or the job stops. Got: it returns 0, and three epochs later another
process gets the same exclusive lock.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`LockedFile::acquire_lock` in staging/src/file_locks/proxy.rs records every error other than a conflict as a held lock,
so no later update tries again.

## Fix

A failed lock counts as held only where the file has no such lock. After any other error the agent tries again for 2 s, and then
the program gets `ENOLCK`.

## Cost

None without an error.

## Test

Case `failed-flock-counts-as-held`.
