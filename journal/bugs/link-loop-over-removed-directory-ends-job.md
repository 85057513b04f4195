# A looping link in place of a renamed directory ended the job

## Found by

A tester, in the file-operations campaign.

## Symptom

The job ended with status 1 and "Too many levels of symbolic links".

## Cause

The lookup of a removed entry, and the sync of its old directory, followed the link.

## Fix

Both treat `ELOOP` as an absent entry.

## Cost

None.

## Test

Case `link-loop-over-removed-directory-ends-job`.
