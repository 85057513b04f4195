# An edit within a clock tick is overwritten

## Found by

The list of known issues; reproduced by a developer.

## Symptom

Another process edits a file without changing its length or its modification time, and the publication overwrites that edit.

## Cause

A revision is a length and a time.

## Fix

Open, and not attempted. The plan would need a checksum of each file whose time was in the current tick when the job saw it.

## Cost

None.

## Test

The case `edit-within-clock-tick-is-overwritten`, which is expected to fail.
