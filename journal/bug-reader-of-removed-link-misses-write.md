# The reader of a removed link misses a write

## Found by

The list of known issues; reproduced by a developer.

## Symptom

A rank opens one name of the job's hard link and removes it. Its descriptor then misses a write to the other name.

## Cause

`release_member` (copied_links.rs) gives the remaining name only the working copy of a writer or of the holder.

## Fix

Open.

## Test

Case `reader-of-removed-link-misses-write`, which is expected to fail.
