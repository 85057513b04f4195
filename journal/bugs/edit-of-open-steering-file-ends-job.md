# Edit of open steering file ends job

## Found by

Tester of files.

## Symptom

A Fortran program keeps `steering.txt` open without `ACTION='READ'`, never writes it, and reads it again later. The user
edits it in place, and a checkpoint falls before the next read.

Expected: status 0 and the new step count, as under mpiexec. Got: status 1, "another process has changed "steering.txt"
while a rank holds it open".

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`check_held_copy` in crates/node/staging/src/origins.rs refuses at the seal, although `refresh_open_copy` would give the
unchanged copy that edit at the next `read`.

## Fix

The seal refreshes a held, unchanged copy that no process maps, if its original has the inode that the job knows. See
[the design](../outside-edits-design.md).

## Cost

Counted: one copy of the edited file at that seal.

## Test

Case `edit-of-open-steering-file-ends-job` and `holder_reads_an_edit_that_a_seal_has_followed`.
`holder_that_misses_an_edit_is_refused` now holds a file whose published inode no call has seen.
