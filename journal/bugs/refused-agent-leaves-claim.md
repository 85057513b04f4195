# A refused agent left a claim

## Found by

Tester of the operator's tools.

## Symptom

The claim blocked the next job in that directory.

## Cause

The agent claimed its directory before the tokens were compared.

## Fix

In a job that shares a directory, a late agent creates no claim.

## Cost

None.

## Test

The case `refused-agent-leaves-claim`.
