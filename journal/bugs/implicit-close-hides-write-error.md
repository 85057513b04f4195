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

A duplicate of a staged writer is closed and checked before `dup2`, `dup3`, `freopen`, `close_range`, `closefrom`,
`exec`, `exit` and `_exit` close it, and after each write that follows the library's destructor. A first attempt failed
at the rank's exit. See [file-errors-design.md](../file-errors-design.md).

## Cost

Counted, not measured: three or four more system calls for a `dup2` onto a writer, and one more pass over the open
descriptors per `exec` and exit.

## Test

The case `implicit-close-hides-write-error`.
