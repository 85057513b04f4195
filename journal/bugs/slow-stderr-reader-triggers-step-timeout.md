# A slow reader of stderr triggered the step timeout

## Found by

Tester of fixes.

## Symptom

With `--step-timeout` and a reader that took 50 KiB/s, the job rolled back four times and ended with status 1.

## Cause

Since the fix of [job-end-discards-queued-stderr](job-end-discards-queued-stderr.md), a rank waits in `write` while
8 MiB are queued. Its own watchdog counted that time, as did those of the workers that waited for it.

## Fix

With `--step-timeout`, no rank waits for the reader. Pausing the timers would need a report to all workers.

## Cost

Such a job drops stderr beyond 16 MiB per node, with the notice, as 4d09dfa5 did.

## Test

Case `slow-stderr-reader-triggers-step-timeout`.
