# Implicit close hides write error

## Found by

Tester of files.

## Symptom

A file system other than NFS defers the EDQUOT of a write to the close. That close is implicit: the process exits with
the file open, or `sh` ends `echo complete > result` with dup2.

Expected: a rollback and `result` with its text, as with `fclose`. Got: status 0, no rollback, and an empty `result`.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

In crates/preload/staging, only `close` and `fclose` go through `close_file`. `dup2`, `dup3` (functions/opening.rs) and
`report_open_files` (descriptors.rs) let the kernel close the file, which drops the error. The agent's `flush_writes`
uses another descriptor, and outside NFS only for a file that is still open.

## Fix

Open. The finder proposes: Before dup2, dup3, exit and exec drop a writable descriptor of a working copy, close a
duplicate of it and check the result. `freopen`, `close_range` and `_exit` need the same.

## Test

Case `implicit-close-hides-write-error`, which is expected to fail.
