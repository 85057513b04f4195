# A program that its wrapper copies ended the job at a restore

## Found by

The developer of the fix of `repeated-wrapper-reads-newer-outside-file`, with its case.

## Symptom and cause

With regions, `cp /path/model .; ./model` gave status 1 and `Text file busy` at the first restore. The reset truncated and
rewrote every working copy that was in use, also the running executable.

## Fix

`reset_names` keeps a working copy that already has the published content.

Left: the restore still fails if the running copy differs from the published one, as after a build that is not reproducible.

## Cost

A restore compares such files instead of copying them. Not measured.

## Test

The `regions` variant of the case `repeated-wrapper-keeps-outside-inputs`.
