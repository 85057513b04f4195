# Nonblocking lock released with half of update

## Found by

The fix of [lock-released-with-unpublished-half-of-update.md](lock-released-with-unpublished-half-of-update.md), whose remainder it is.

## Symptom

The program holds an exclusive `flock` that it has taken with `LOCK_NB` across an epoch that publishes half of an update of that
file. Another process locks and reads the file directly after the release.

## Cause

[The earlier fix](lock-released-with-unpublished-half-of-update.md) deferred only the release of a lock that a
waiting call had taken.

## Fix

Such a release is deferred too. A reader that does not wait must find the file unlocked at a later ready marker, so the
publisher asks for the release directly after the file's last step, and waits for it (publisher/src/deferred_locks.rs).

A file with the HDF5 signature is exempt. HDF5 locks every file in this way, so each one that is open at a cut would
cost a further epoch, and its readers would fail for up to a minute after its close.

## Cost

At most one more epoch per minute and node, and the publisher waits up to 100 ms per such file. Until that publication,
a process that does not wait finds the file locked.

## Test

Cases `nonblocking-lock-released-with-half-of-update` and `deferred-lock-outlasts-ready-marker`.
