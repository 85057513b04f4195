# The loop of a wrapper without an image repeats its stdout

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

With regions, a line of a background loop appears twice after a restore, with status 0.

## Cause

The wrapper starts again, and a pipe does not name its writer.

## Fix

Open; nothing was built. A monitor and a finite loop make the same calls up to the cut.

## Test

Case `repeated-wrapper-loop-repeats-stdout`, which is expected to fail.
