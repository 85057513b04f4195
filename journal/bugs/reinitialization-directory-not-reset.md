# A directory of the repeated initialization stayed

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

A directory that a step had renamed existed again after a recovery, and received the program's output.

## Cause

The reset skipped directories.

## Fix

The reset removes each staged directory that the first initialization knew and the resumed epoch lacks.

## Cost

None known.

## Test

The case `reinitialization-directory-not-reset`.
