# A purge by access time ends a campaign

## Found by

The developer of [the parent bug's fix](purged-job-records-end-campaign.md), as the part that a refresh can fix.

## Symptom

A purge removes the records that no process has read for weeks. `--take-over` then exits with 69, and `--on-finish` is skipped.

## Cause

Nothing refreshed those records.

## Fix

See the parent bug.

## Test

Case `access-time-purge-ends-campaign`.
