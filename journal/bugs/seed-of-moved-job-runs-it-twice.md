# The seed of a job that has moved runs it twice

## Found by

The remainder of an earlier fix.

## Symptom

Without a shared file system, a restarted seed in a partition starts a second job if the first has replaced every member
that the seed knew.

## Cause

All those hosts answer that they have no job, as they do after a kill of the whole job.

## Fix

Open. The seed's disk and all its messages are equal in both histories, so a rule at the seed must either allow this or
refuse every job that follows a killed one. See [the earlier analysis](restarted-voters-run-job-twice.md).

## Cost

None.

## Test

Case `seed-of-moved-job-runs-it-twice`, which is expected to fail.
