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

Open. The finder proposes: At the seal, refresh an unchanged, unmapped copy whose original has the same inode, instead
of failing.

## Test

Case `edit-of-open-steering-file-ends-job`, which is expected to fail.
