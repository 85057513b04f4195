# A repeated initialization sees an edited private file

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

With regions, the user edits a hidden file of mode 600 that the initialization has read. The restored steps use the new value,
with status 0.

## Cause

Such a file is not copied, since it can be a credential.

## Fix

Open. A renewed ticket needs the new version and a parameter the old one, and both have the same calls.

## Test

Case `repeated-initialization-sees-edited-private-file`, which is expected to fail.
