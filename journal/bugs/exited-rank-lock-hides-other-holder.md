# An exited rank's shared lock hid another holder

## Found by

Tester of the fix of `next-lock-holder-reads-old-result`, which caused it.

## Symptom and cause

A wrapper got the exclusive lock although another process held a shared one, and removed a file in use. The job's
processes are granted a lock that conflicts with one that the agent keeps for an exited rank, without a test of the
published file.

## Fix

The agent keeps only exclusive locks of the whole published file, beside which no other holder can exist. A byte range
would hide a holder in the same way.

## Cost

A process that waits for a rank's shared or byte-range lock can get it before the last epoch is published.

## Test

Case `exited-rank-lock-hides-other-holder`.
