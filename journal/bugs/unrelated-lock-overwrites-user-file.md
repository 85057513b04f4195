# Unrelated lock overwrites user's file

## Found by

Tester of the fixes of publication, renamed directories, locks and groups.

## Symptom

The program waits for an exclusive lock on some file and releases it. Later in that epoch it writes another file with `O_RDWR | O_TRUNC`
(`fopen(..., "w+")`), without reading it. The user then writes that file. In a plain run, the user's version lasts. docs/output.md promises
status 1 with both versions kept, unless the program "has read and then rewritten" the file.

Got: status 0, and the user's version is gone. Every time. The control takes no lock and passes. A regression: the build before the
fix and 4d09dfa5 end with status 1 and keep the edit.

## Cause

The open in `crates/node/staging/src/path_calls.rs` calls `record_read` for every access mode but `O_WRONLY`, also with `O_TRUNC`, which can read
nothing. With the worker-wide `has_awaited_lock`, `record_discard` marks the file as locked. `check_locked_update` then rolls back, and the
repeated open discards the edit. By the code, an `open` that only tests for the file's existence has the same effect.

## Fix

That change is undone.

## Test

Case `unrelated-lock-overwrites-user-file`.
