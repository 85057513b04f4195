# An ended job refused the agents of the next one

## Found by

Tester of the control plane.

## Symptom

Agents of the next job with the same seeds exited with status 2.

## Cause

The leader of an ended job still answered `Join`.

## Fix

Members of an ended job ignore a `Join` with another fingerprint. They still answer an equal one, which keeps a late
agent from running the job again.

## Cost

None.

## Test

The case `ended-job-refuses-agents-of-next-job`.
