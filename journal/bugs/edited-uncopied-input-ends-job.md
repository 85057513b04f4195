# The edit of an input without a copy ends the job (open)

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

The first cut copies 256 small files and 256 MiB per node. If the user edits or removes a further file that the initialization
has read, the next restore ends the job with status 2 and the file's name.

## Fix

Open. The first bytes no longer exist, so only a copy can help, and some limit must remain: inputs can exceed the free space,
and each copy adds a sync to the first cut. A `touch` is now accepted; see edit-with-append-goes-unnoticed.md.

## Test

Case `edited-uncopied-input-ends-job`, which is expected to fail.
