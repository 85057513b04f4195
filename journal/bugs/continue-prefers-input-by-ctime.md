# `chmod` of the inputs restarted a chain

## Found by

Tester of the operator's tools.

## Symptom

After `chmod -R`, `cp -a` or a restore of the launch directory, a job with `--continue` read the original inputs and
overwrote the published results.

## Cause

A later `st_ctime` was taken for a change by the user.

## Fix

Before a job changes a name that has an input, it records the input's length and modification time in `.respare/inputs`.
The input counts as changed only if they differ. The record also names the published file that a changed input has
superseded, so a job that fails before it publishes changes nothing. For files that an earlier release has published,
the input must have both a later `st_ctime` and a later modification time.

For `cp -r`, see `continue-prefers-copied-input.md`.

## Cost

One link per replaced input in `DIR/.respare/inputs`, and one more lookup per written name and epoch with
`--output-directory`; not measured.

## Test

The case `continue-prefers-input-by-ctime`.
