# The reader of a removed link misses a write

## Found by

The list of known issues; reproduced by a developer.

## Symptom

A rank opens one name of the job's hard link and removes it. Its descriptor then misses a write to the other name.

## Cause

`release_member` (copied_links.rs) gave the remaining name only the working copy of a writer or of the holder.

## Fix

It does so for any reader if the remaining name is the job's own output. Cost: that name is published again.
Left: [inputs](reader-of-removed-input-link-misses-write.md).

## Test

Case `reader-of-removed-link-misses-write`.
