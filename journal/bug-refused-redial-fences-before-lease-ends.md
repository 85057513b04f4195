# Refused redial fences before lease ends

## Found by

Tester of the core.

## Symptom

A live worker's packet filter answers all incoming TCP packets with resets, while its rank appends to an
`--unprotected-directory`. Default timeouts.

Expected: the old rank makes no write after its successor's first. Got: 10 to 121 further appends between those of the
successor.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`confirm_failure` (coordinator/detector.rs) takes a refused redial for the agent's exit and fences at once, but the live
agent renews its ranks' lease until it has heard no leader for the failure timeout.

## Fix

Open. The finder proposes: In a job with unprotected directories, let the successor's ranks resume only after the old
lease has ended, or confirm the exit through the job's lock file.

## Test

Case `refused-redial-fences-before-lease-ends`, which is expected to fail.
