# A rollback repeats an append to an unprotected file

## Found by

The list of known issues; reproduced by a developer.

## Symptom

The bytes are there twice after a node failure.

## Cause

No rollback covers an `--unprotected-directory`.

## Fix

None is possible: the option exists so that a rollback leaves these files, which other processes may have read or written, as they are.

## Test

Case `rollback-repeats-append-to-unprotected-file`, which is expected to fail.
