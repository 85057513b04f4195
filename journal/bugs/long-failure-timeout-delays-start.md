# A long failure timeout delays the start

## Found by

A tester, as a lead.

## Symptom

With `--failure-timeout 20m`, 2 of 3 jobs had not started after 15 s.

## Cause

An agent whose first request preceded the job repeated it after a tenth of the failure timeout.

## Fix

It repeats the request after at most 500 ms.

In 2 of 10 runs under load, the case then showed a job that did not end within 50 s. By the code, an aborted epoch delayed the
final one by a sixteenth of the failure timeout. The first retry now follows after at most 500 ms. That cause was not observed directly.

## Cost

None up to a failure timeout of 5 s.

## Test

Case `long-failure-timeout-delays-start`.
