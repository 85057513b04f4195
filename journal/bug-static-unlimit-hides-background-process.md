# A static command that resets `RLIMIT_LOCKS` is hidden from cuts

## Found by

The list of known issues; reproduced by a developer.

## Symptom

With `--no-stage-relative-paths`, epochs are saved beside a rank's background command, which a restore would lose.

## Cause

That limit tags a rank's processes. Without staging only the preloaded library keeps it, which a static program lacks.

## Fix

Open; nothing was built. That option has no seccomp filter; see [the parent
bug](bug-unlimit-hides-unstaged-background-process.md).

## Test

Case `static-unlimit-hides-background-process`, which is expected to fail.
