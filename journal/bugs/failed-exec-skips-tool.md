# Failed exec skips tool

## Found by

Tester of the core, in a sweep that fails each file system call of a rank.

## Symptom

The program runs `system("./combine part result; rm part")`, where `combine` is an executable or a script of its launch directory. The
file system returns `EIO` or `ESTALE` during that `execve`.

docs/output.md promises that the job rolls back after a failed file call other than a read, "even if the program ignores the error". It
does so if `open`, `stat` or `access` of the same file fails.

Expected: a rollback, and the file `result`. Got: no rollback, status 0, no `result`, and `part` is removed.

Frequency: every run; control 0. 4d09dfa5 has it.

## Cause

`start_program` (crates/preload/staging/src/programs/mod.rs) returns the error of `execveat` without any check of failures.rs. The failures
of the library's own opens of the executable, just before it, are not reported either.

## Fix

`start_program` reports an outage error of a file in a protected directory or in staging, so the job rolls back. Other directories are exempt, since a
search of `PATH` continues after `ESTALE`. A start that succeeds costs no more. A first attempt missed relative paths, which the agent does not replace.

## Test

The case `failed-exec-skips-tool`.
