# `verify-changes-temporary-file`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of verify-changes-unstaged-files.
- Class: wrong result. Priority: P1. Promise: T15.
- Trigger: `verify --method kill` must not change the user's file in $TMPDIR, to which the program appends. With CONTROL=1
- the file is in the launch directory.
- Expected an unchanged file; each run appends to it.
- Cause: see journal/bugs/verify-changes-unstaged-files.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

In a run of `verify`, the agent copies a path that is older than `verify` before a rank first changes, removes or renames it.
`verify` restores these paths after each run, in place. It cannot tell the program's writes from another process's, so it keeps each
version that it replaces, and names the directory.

Staging these files was rejected: a rollback would then undo writes that a real job keeps, and `verify` would pass a program that
restores wrongly. New files, caches and `/dev/shm` stay as the runs leave them.

## Cost

One copy in `$TMPDIR` of each such file that the program opens for writing, and one more for each run that changes it; not measured.

## Test

Case `verify-changes-temporary-file`.
