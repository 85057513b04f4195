# The reader of a removed link of an input misses a write

## Found by

The developer of [the parent bug's fix](reader-of-removed-link-misses-write.md), as its remainder.

## Symptom

A rank links an input, opens the link and removes it. Its descriptor then misses a write to the input.

## Cause

The input does not get the reader's working copy.

## Fix

Open. The first form of that fix covered inputs too. It was narrowed, because by reading it records an input that is only read as written, and so publishes it.

## Test

Case `reader-of-removed-input-link-misses-write`, which is expected to fail.
