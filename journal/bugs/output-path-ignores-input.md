# UPDATE and APPEND ignored an input of that name

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

With `--output-directory`, a total started from zero.

## Cause

Both looked only at working copies and published files.

## Fix

They start from the entry that the program sees.

## Cost

None known.

## Test

The case `output-path-ignores-input`.
