# Failed open of output is not rolled back

## Found by

Tester of files.

## Symptom

The rank's own `open` with `O_CREAT` of a working copy fails once, with EDQUOT (a quota of inodes) or EIO, after the
agent has served the call.

Expected: a rollback and the file, as after a failed `write` or `mkdir`. Got: status 0 without the file if the program
ignores the error; if it checks, as Fortran does, the job ends at once with its status instead of waiting.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`open_file` in crates/preload/staging/src/functions/opening.rs never calls `check_creation`, which only `mkdir` and
`symlink` use.

## Fix

`check_path_call` checks every call that a rank makes on a path from the agent, including `open`, `truncate`, `stat` and
the changes of attributes. See [file-errors-design.md](../file-errors-design.md).

## Cost

A rollback per transient error. Nothing without an error.

## Test

The case `failed-open-of-output-is-not-rolled-back`.
