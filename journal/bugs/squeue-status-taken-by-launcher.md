# `respare run` could reap its own `squeue`

## Found by

A tester, as a lead.

## Symptom

"cannot run squeue: No child processes" in a one-node job.

## Cause

The launcher waited for any child, also for that of the thread which reads the time limit.

## Fix

It waits with `__WNOTHREAD`.

## Cost

None.

## Test

None; the race was not reproduced.
