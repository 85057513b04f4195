# A rename between published links removes a name

## Found by

The list of known issues; reproduced by a developer.

## Symptom

See [the parent bug](rename-between-copied-links-removes-name.md).

## Cause

A published name keeps its identity when the user replaces its file.

## Fix

Open. It needs the inode with which the publisher has published each name.

## Test

Case `rename-between-published-links-removes-name`, which is expected to fail.
