# Rewrite of moved open file recreates its name

## Found by

Tester of the clients.

## Symptom

The program holds a published file open. The user moves it, or its directory. The program then overwrites more than half
of its 64 KiB blocks, so any write in place to a file of one block: a status file after REWIND, or a small direct-access
file. No fault.

Expected: the moved file gets the write, or the job stops. Got: status 0 and no warning. The moved file keeps its old
content, and the old name (and its directory) is created again with the new one.

Frequency: 3 of 3; control 0 of 1.

## Cause

`seal_file` (staging/src/sealer.rs) prefers a `Replace` for such a change, and `check_published_base`
(vanished_copies.rs) checks a `Replace` only if `is_appended && !was_held`. moved-fortran-log-repeats-archived-lines is
the same gap for a closed file.

## Fix

The job stops, as the manual says and as it does after a smaller write. The check is that of
[moved-fortran-log-repeats-archived-lines.md](moved-fortran-log-repeats-archived-lines.md).

## Cost

See there.

## Test

Case `rewrite-of-moved-open-file-recreates-its-name`.
