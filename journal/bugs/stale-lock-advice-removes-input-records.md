# The advice for a stale lock removes the records of inputs

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

The refusal "is still running in" advised removing `DIR/.respare`. That also removes `inputs/` and unpublished output:
the next job saw an input again that an earlier job had removed. 0ff85c6 has no such records.

## Fix

It advises replacing only the job's lock file. The next job then ends the killed one as usual. This was not run on a
directory of release 0.2.0.

## Cost

None.

## Test

Case `stale-lock-advice-removes-input-records`.
