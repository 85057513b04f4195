# A wait for a window's lock makes no progress

## Found by

Tester of MPI.

## Symptom

With Open MPI 5, the holder of a lock and its waiting target deadlocked.

## Cause

The wait polled only counters in shared memory, which never enters the library's progress engine.

## Fix

Each attempt calls `MPI_Iprobe`.

## Cost

One probe per attempt of a contended lock.

## Test

Case `window-lock-wait-makes-no-progress`.
