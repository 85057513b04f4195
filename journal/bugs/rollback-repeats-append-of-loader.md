# A rollback repeats an append of the dynamic loader

## Found by

The list of known issues; reproduced by a developer.

## Symptom

The loader's error is twice in a temporary log after a node failure.

## Cause

It precedes the preloaded library, and no later record reveals it; see [the parent bug](startup-appends-of-child-repeated.md).

## Fix

Open.

## Test

Case `rollback-repeats-append-of-loader`, which is expected to fail.
