# `verify` removed the user's FIFO

## Found by

A tester.

## Symptom

The program's `unlink` of a FIFO removed it from the launch directory under `verify` and `--output-directory`.

## Cause

Every call on a special file went to the real one.

## Fix

Its removal is staged wherever the job publishes elsewhere. A socket is still removed at once, since `bind` is not staged and would
fail with `EADDRINUSE`.

## Cost

None.

## Test

Case `verify-removes-user-fifo`.
