# A failed job deleted unpublished output from output paths

## Found by

Review of file errors.

## Symptom

The closed files since the last epoch existed nowhere.

## Cause

Only the working copies were moved to `unpublished`.

## Fix

The segments and tail files move there too, which also covers dead nodes.

## Cost

None known.

## Test

The case `failed-job-deletes-output-segments`.
