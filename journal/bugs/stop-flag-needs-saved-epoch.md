# A stop request needed a saved epoch

## Found by
tester of the C, Fortran and Rust APIs

## Symptom
With a lasting obstacle to images, `respare stop` never set the flag.

## Cause
The flag traveled only in the commit.

## Fix
See stop-flag-set-in-mpi-call.md. A program with restart files gets the flag when it is released from the agreed cut, saved or not.

## Cost
A failure after an unsaved stop makes the program stop at another step.

## Test
The case `stop-flag-needs-saved-epoch`.
