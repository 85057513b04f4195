# A static command that resets `RLIMIT_LOCKS` is hidden from cuts

## Found by

The list of known issues; reproduced by a developer.

## Symptom

With `--no-stage-relative-paths`, epochs are saved beside a rank's background command, which a restore would lose.

## Cause

That limit tags a rank's processes. Without staging only the preloaded library keeps it, which a static program lacks.

## Fix

Tags are even, and without staging the hard limit is the tag plus 1. Readers ignore the lowest bit, so a raised soft limit still has the tag. The hard limit cannot be the tag
itself, since that marks the processes of a program with regions.

Cost: with that option, a static program that asks for more than the hard limit gets `EPERM`, and tags have one bit less.

Left: [a lower limit, or root](static-lower-limit-hides-background-process.md).

## Test

Case `static-unlimit-hides-background-process`.
