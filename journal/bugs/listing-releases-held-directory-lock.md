# Listing releases held directory lock

## Found by

Review of a fix.

## Symptom

The program locks a directory, adds a file and lists it through that descriptor. A process that waits for the lock gets
it, although the program has not released it.

## Cause

The descriptor moved to a new view, whose lock the agent took only after it had released that of the old one.

## Fix

See [listing-keeps-released-directory-lock.md](listing-keeps-released-directory-lock.md).

## Cost

See there.

## Test

Case `listing-releases-held-directory-lock`.
