# Access error becomes permission denied

## Found by

Design review, then a tester.

## Symptom

One `access` call of the agent fails with `EIO` while the program opens an existing file for writing. A plain run makes
no such call.

Expected: a rollback, and the appended line. Got: `EACCES` and no rollback. A script loses its line with status 0.
gfortran opens the file read-only, and the job ends with status 2, "Cannot write to file opened for READ".

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`open_entry` in staging/src/path_calls.rs turns every error of `access` into `EACCES`.

## Fix

`is_writable` answers only for an error that describes the path, and propagates the others, which fail the round. The
checks of an outside parent, of an anchor and of a rename's unstaged ends had the same mistake. See
[file-errors-design.md](../file-errors-design.md).

## Cost

A rollback per transient error. Nothing without an error.

## Test

The case `access-error-becomes-permission-denied`.
