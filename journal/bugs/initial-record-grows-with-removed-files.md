# The initial record grew with removed outside files

## Found by

Tester of the file fixes.

## Symptom

The job directory had two entries for each outside name ever published.

## Cause

Nothing removed their markers.

## Fix

They go once the removal is published, unless the initialization has looked up the name.

## Cost

None known.

## Test

The case `initial-record-grows-with-removed-files`.
