# The undo log kept a lost write through a mapping

## Found by

Tester of images.

## Symptom

A counter in `/dev/shm` was incremented twice.

## Cause

A file with its original length and time was taken for unchanged.

## Fix

Its content is compared too.

## Cost

One read of each such file per recovery.

## Test

The case `undo-skips-mapped-writes-on-tmpfs`.
