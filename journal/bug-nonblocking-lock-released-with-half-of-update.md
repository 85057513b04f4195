# Nonblocking lock released with half of update

## Found by

The fix of [bug-lock-released-with-unpublished-half-of-update.md](bug-lock-released-with-unpublished-half-of-update.md), whose remainder it is.

## Symptom

The program holds an exclusive `flock` that it has taken with `LOCK_NB` across an epoch that publishes half of an update of that
file. Another process locks and reads the file directly after the release.

## Cause

See that entry.

## Fix

Open. That entry has the rejected options.

## Test

Case `nonblocking-lock-released-with-half-of-update`, which is expected to fail.
