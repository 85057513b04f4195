# A large overwrite is published after its marker

## Found by

The list of known issues; reproduced by a developer.

## Symptom

A reader finds a marker before the file that the program has overwritten earlier, and writes again later in that epoch.

## Cause

A worker keeps 4 MiB of overwritten bytes per epoch. Beyond that, the file appears only at its last write.

## Fix

Open. Removing the worker's limit was built and run, and crashed the agent: the preloaded library has its own limit, beyond which it reports no range. Saving
all overwritten bytes in files was not attempted, and neither were the other rows of the table in `docs/output.md`.

## Cost

None.

## Test

The case `large-overwrite-is-published-after-marker`, which is expected to fail.
