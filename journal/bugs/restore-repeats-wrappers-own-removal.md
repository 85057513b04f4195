# A restore removes a file that the repeated wrapper removes itself

## Found by

A tester.

## Symptom

With `set -e; exec 5> f; model & ...; rm f; wait`, the repeated script's `rm` fails after a node failure, and the job ends.
0ff85c6 does not have this bug.

## Cause

`restore_names` in `wrapper_handles.rs` repeats each removal since `MPI_Init` of a file that a wrapper holds
(wrapper-descriptor-misses-earlier-steps.md). A cut does not know whether the rank or the script has made it.

## Fix

Open. An attempt, 030076b0, let the repeated `rm` or `mv` succeed without effect. It was undone, because the script then repeated its
later writes silently (`repeated-wrapper-removal-duplicates-append`).
The agent would have to record which process has changed each name. The earlier fix stays, because its bug
gave wrong files with status 0.

## Test

The case `restore-repeats-wrappers-own-removal`, which is expected to fail.
