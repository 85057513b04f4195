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

Open. The finder proposes: Refuse only for `EACCES`, `EPERM`, `EROFS` and `ETXTBSY`, and propagate the rest.
`must_keep_inode` also tests `access(..).is_err()`.

## Test

Case `access-error-becomes-permission-denied`, which is expected to fail.
