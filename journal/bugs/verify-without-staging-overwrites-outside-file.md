# `verify --no-stage-relative-paths` changed files outside its copy

## Found by

The list of known issues.

## Symptom

A run writes, removes or renames a file by an absolute path or through `..`. It stays changed, and the report does not name it.

## Cause

Without the preloaded library, no agent saves originals.

## Fix

`originals/interception.rs`: `verify` installs a seccomp filter that notifies one of its threads of each call that can change a path, so static programs are covered. That thread
saves the original as an agent would. Landlock was rejected, since it can only refuse, and an overlay mount needs a user namespace.

Cost: a context switch per such call, and a copy of each outside file that a run opens for writing. With `--method step`, such a file now fails the check, as a temporary one does.
Left: kernels before 5.19, which get a warning.

## Test

The case `verify-without-staging-overwrites-outside-file`.
