# A large overwrite is published after its marker

## Found by

The list of known issues; reproduced by its fixer.

## Symptom

A reader finds a marker before the file that the program has overwritten earlier, and writes again later in that epoch.

## Cause

A worker keeps 4 MiB of overwritten bytes per epoch. Beyond that, the file appears only at its last write.

## Fix

Open.

## Cost

None.

## Test

The case `large-overwrite-is-published-after-marker`, which is expected to fail.
