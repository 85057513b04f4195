# Failed seek overwrites output

## Found by

Tester of the core, in a sweep that fails each file system call of a rank.

## Symptom

The program opens an existing output with `r+`, seeks to its end with `lseek` or `fseek`, and writes a record. Like most programs, it
ignores the seek's result. A network file system asks its server for the length, and returns `EIO` or `ESTALE` during that call.

docs/output.md promises that the job rolls back after a failed file call other than a read, "even if the program ignores the error".

Expected: a rollback, and `day1 day2 day3`. Got: no rollback, status 0, and `day3 day2`: the record has overwritten the start of the
published file. `fdopen(descriptor, "a")` gives a wrong file too, and so does `MPI_File_open` with `MPI_MODE_APPEND` under MPICH, which
succeeds although its seek has failed (once each, in the sweep).

Frequency: every run of both variants; control 0. 4d09dfa5 has it.

## Cause

In crates/preload/staging/src/writes/appends.rs, `lseek` and `seek_stream` pass a failure to `record_seek`, which ignores it. Unlike
`fstat`, they call none of the checks of failures.rs.

The `fstat` calls inside glibc are not checked either. In the sweep, a failure of the one in the emulation of `posix_fallocate` left an
empty file with status 0 (once; glibc turns that error into `EBADF`, which `check_preallocation` ignores).

## Fix

`record_seek` passes every failed seek to `check_status_result`, as `fstat` does; the streams' seeks go through it too. After `EBADF` from
`posix_fallocate`, the cause is read from `errno`. A call that succeeds costs no more.

## Test

The case `failed-seek-overwrites-output`.
