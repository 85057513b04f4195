# Failed mkdir is not rolled back

## Found by

Design review, then a tester.

## Symptom

The rank's `mkdir` or `symlink` in the staging directory fails once with `EIO`, and the script ignores it.

Expected: a rollback, and the new entry. Got: status 0 without it.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`check_creation` in preload/staging/src/failures.rs reports only `ENOSPC` and `EDQUOT`.

## Fix

`check_path_call` checks every call that a rank makes on a path from the agent, for every outage error. It replaces
`check_creation`. See [file-errors-design.md](../file-errors-design.md).

## Cost

A rollback per transient error. Nothing without an error.

## Test

The case `failed-mkdir-is-not-rolled-back`.
