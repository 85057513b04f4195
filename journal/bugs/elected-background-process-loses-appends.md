# `elected-background-process-loses-appends`

## Found by

Tester of the wrapper fixes.

## Symptom and cause

- Class: lost data, with status 0. Promises: B11, B12, O1. A regression from the fix of `late-wrapper-background-writer-repeats-writes`.
- Trigger: the wrappers elect one background archiver with `flock`, and another rank wins after a restore.
- Its appends went to `/dev/null`, so `cat out >> archive && rm out` destroyed the result.
- Cause: `staging/src/script_processes.rs` took a cut without background processes as proof that all of theirs repeat completed work.

## Fix

An image holds how often the rank's scripts had opened each path to append. A repeated script's appends are discarded only up to that
count. A process that exceeds it is no longer taken for a repetition, so later images count it as running.

Left: if a loser has appended to the very file that it appends to as the winner, or both are temporary, that many of its appends are still discarded.
A new winner repeats work that the first winner had completed, if it does so over 5 s after the restore.

## Cost

Up to 4,096 pairs of numbers per rank and cut. Not measured.

## Test

The case `elected-background-process-loses-appends`.
