# A large overwrite is published after its marker

## Found by

The list of known issues; reproduced by a developer.

## Symptom

A reader finds a marker before the file that the program has overwritten earlier, and writes again later in that epoch.

## Cause

A worker keeps 4 MiB of overwritten bytes per epoch. Beyond that, the file appears only at its last write.

## Fix

The file's last content now appears at its first unsaved overwrite, so whatever the program did later follows it; see [the limits of a replay](../replay-limits.md).
Removing the worker's limit had been tried, and crashed the agent: the preloaded library has its own limit, beyond which it reports no range.

## Cost

None.

## Test

The case `large-overwrite-is-published-after-marker`.
