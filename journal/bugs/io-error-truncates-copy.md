# Io error truncates copy

## Found by

Tester of files.

## Symptom

One write of `copy_file_range` or `sendfile` to an output fails with EIO, and the program ignores that, as a script
ignores the status of `cp`.

Expected: a rollback, and the whole file of 1,048,576 bytes. Got: status 0, no rollback, and a published file of 196,608
bytes.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`report_full_disk` in crates/preload/staging/src/failures.rs reports only ENOSPC and EDQUOT, since another error can be
the source's.

## Fix

`check_write_result` reports every outage error of a copy, of `pwritev2` and of a write through `syscall`. It replaces
`report_full_disk`. See [file-errors-design.md](../file-errors-design.md).

## Cost

An error of a copy's source now costs a rollback too.

## Test

The case `io-error-truncates-copy`.
