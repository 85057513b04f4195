# A rank without restart files was told that it starts fresh

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

It set its initial conditions in the middle of the run.

## Cause

The read directory was created only for saved files.

## Fix

Every resumed rank of the C API gets a directory, which may be empty.

## Cost

One directory in RAM per rank and restore.

## Test

The case `restart-directory-not-restored`.
