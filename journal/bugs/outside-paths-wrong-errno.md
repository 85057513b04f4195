# Paths outside the launch directory gave wrong errors

## Found by

The file-operations campaign.

## Symptom

A false `ELOOP`, and `ENOENT` or `EXDEV` in place of `ENOTDIR`.

## Cause

An inner component was looked up in the real file system even if the job had replaced it with a directory, and a regular
file there was not noticed.

## Fix

A directory that exists only in the staging area is staged in every position of a path, and an inner regular file gives
`ENOTDIR`.

## Cost

None.

## Test

No case; the file-operations campaign compares these errors with `mpiexec`.
