# After a remount, a rank of the lost generation wrote a published file

## Found by

A tester of the fix of `brief-remount-hides-staged-file`.

## Symptom

An extra, misplaced line in a log with status 0, or a false conflict.

## Cause

The agent entered the launch directory again before the old ranks were dead. Their held calls, which are relative to
the detached directory, then counted as calls outside the launch directory.

## Fix

Once the agent has entered the directory again, a call relative to an unreachable directory gets `ESTALE`.

Left: a remount during a seal or a publication can end the job with status 1.

## Cost

None without a remount.

## Test

The case `remount-lets-old-rank-write-published-file`. The bug showed in 5 of 18 jobs, and in none of 48 with the fix. The
case ends after three successful jobs, so it can miss a regression.
