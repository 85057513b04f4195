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

Open. The finder proposes: Report every outage error. failed-open-of-output-is-not-rolled-back has the same result for
`open`, which lacks the check altogether.

## Test

None yet.
