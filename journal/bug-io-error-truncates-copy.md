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

Open. The finder proposes: Report every outage error of a copy to a working copy; a rollback for an error of the source
does no harm. `pwritev2` and writes through `syscall` use the same function, and have no source.

## Test

Case `io-error-truncates-copy`, which is expected to fail.
