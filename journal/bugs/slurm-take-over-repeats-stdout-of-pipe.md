# A take-over repeats the last write to a pipe

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

With `respare run | cat` and a crash of the batch host between a write and its record, the two jobs printed 157 lines instead of 120.

## Cause

The successor cannot read a pipe's destination, as it [does a file](slurm-take-over-repeats-last-stdout-batch.md).

## Fix

Open. The write and its record cannot be atomic, and the other order would omit the text.

## Test

The case `slurm-take-over-repeats-stdout-of-pipe`, which is expected to fail.
