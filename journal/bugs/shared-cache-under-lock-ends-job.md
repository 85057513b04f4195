# Shared cache under lock ends job

## Found by

Tester of the fixes of publication, renamed directories, locks and groups.

## Symptom

The program and another process, such as a second member of an ensemble, fill a cache: under `flock`, each reads `weights.N`, and
writes it if it is absent. Both write the same bytes. docs/output.md promises "Two jobs may write the same bytes to one file".

Expected: status 0. Got: each entry that the other process adds rolls the job back, and the fifth within one epoch ends it with
status 1 ("after 4 restarts without a newly saved step"), without its result. Every time. The control takes no lock and passes, so the
program that locks properly is the one that fails. A regression: the build before the fix and 4d09dfa5 complete without a rollback.

## Cause

`check_locked_update` in `crates/node/staging/src/origins.rs` fails if the published file differs from what the program has read,
also if the program has found it absent and the published bytes equal its own. The rollback counts towards the 4 restarts, although
each one makes progress. `has_awaited_lock` is per worker, so any unrelated lock of that epoch has the same effect.

## Fix

An absent name no longer counts as read, so equal new files cost no rollback. `equal-update-of-new-locked-counter-is-lost` is open again.

## Test

Case `shared-cache-under-lock-ends-job`.
