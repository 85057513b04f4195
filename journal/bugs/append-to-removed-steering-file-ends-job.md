# Append to removed steering file ends job

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

You append to a file that the program has removed, before that is published, and the program reads it again.

## Cause

The append reaches the old content, which a plain run would have removed.

## Fix

Open, and not attempted.

## Cost

None.

## Test

Case `append-to-removed-steering-file-ends-job`, which is expected to fail.
