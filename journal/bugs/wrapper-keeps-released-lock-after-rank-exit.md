# A lock that a wrapper took after the program lasted until the job ended

## Found by

Tester of the fix of `next-lock-holder-reads-old-result`, which caused it.

## Symptom and cause

Two jobs that never held two locks deadlocked. The agent kept every lock that was closed after the rank's exit, also one
that was taken after it.

## Fix

Only a rank that runs while the lock is held counts.

For locks that are held until the exit, see `exited-rank-locks-deadlock-two-jobs.md`.

## Cost

None.

## Test

Case `wrapper-keeps-released-lock-after-rank-exit`.
