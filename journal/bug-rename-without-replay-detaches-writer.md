# A rename in an epoch without a replay detaches another writer

## Found by

The list of known issues; reproduced by its fixer.

## Symptom

The program renames a log in an epoch whose journal overflows. A later write through another process's descriptor is lost.

## Cause

Only the journal relates the two names.

## Fix

Open.

## Cost

None.

## Test

The case `rename-without-replay-detaches-writer`, which is expected to fail.
