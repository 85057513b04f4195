# With `--output-directory`, a write to a second link of an input ended the job

## Found by

The list of known issues.

## Symptom

The program appends to two hard links of one input, and gets status 2.

## Cause

Each name would have been published with its own content.

## Fix

The second name becomes a mirror of the first; see [write-to-own-hard-link-ends-job.md](write-to-own-hard-link-ends-job.md). Cost: one copy per epoch with a write.

## Test

The case `output-directory-splits-linked-inputs`, whose last variant required the stop and now requires the content, with a rollback at four points.
