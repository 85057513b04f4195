# A take-over on one host dropped delayed stdout

## Found by

The developer of the same bug's fix under Slurm.

## Symptom

The disk of the first command's stdout was full during a take-over. The two commands printed 83 of 120 lines.

## Cause

The hand-over ended the retries of that write.

## Fix

See [the bug under Slurm](slurm-take-over-drops-delayed-stdout.md).

## Test

The case `local-take-over-drops-delayed-stdout`.
