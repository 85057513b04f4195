# Reopened file keeps flock on FUSE

## Found by

Tester of the fixes of publication, renamed directories, locks and groups.

## Symptom

On a FUSE file system that implements `flock` itself, the program locks a file, opens it again, and moves the new descriptor to the
old number with `dup2`. That releases the lock. docs/output.md says that others find a file locked for up to 0.1 s after a close.

Expected: another process gets the lock. Got: it is refused for as long as the program has the file open, so a blocking `flock` hangs. Every time.
The control calls `LOCK_UN` first and passes. A regression of bff3f85d: the build before it and 4d09dfa5 pass, since they take no lock there.
With `close` and `open` instead, the agent has noticed the gap in each of three runs.

## Cause

`UnlistedLocks::remove_closed_descriptors` in `crates/node/staging/src/file_locks/unlisted.rs` compares only the file id of the
process's descriptor number, not its open file description.

## Fix

That change is undone, so `flock-on-fuse-excludes-no-process` is open again.

## Test

Case `reopened-file-keeps-flock-on-fuse`.
