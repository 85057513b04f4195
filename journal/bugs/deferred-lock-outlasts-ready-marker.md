# Deferred lock outlasts ready marker

## Found by

Review of a fix, before its release.

## Symptom

If the release of a lock that does not wait is deferred until the end of a publication, a reader that starts at a ready
marker finds the file locked.

## Cause

The agent learns only of the publication of a whole epoch.

## Fix

See [nonblocking-lock-released-with-half-of-update.md](nonblocking-lock-released-with-half-of-update.md).

## Cost

See there.

## Test

Case `deferred-lock-outlasts-ready-marker`.
