# The reader of a removed third link misses a write

## Found by

The developer of [the parent bug's fix](reader-of-removed-third-link-ends-job.md), as its remainder.

## Symptom

A file of the job has three names. A rank opens and removes one. Its descriptor then misses a write to another.

## Cause

No remaining name gets the reader's working copy.

## Fix

Open. Giving that copy to the first remaining name was built and undone: it ended the job at a write to the other one, even if the reader never read again.

## Test

Case `reader-of-removed-third-link-misses-write`, which is expected to fail.
