# `large-scratch-change-before-mpi-init-repeated`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of scratch-change-before-mpi-init-repeated.
- Class: wrong result. Priority: P1. Promise: B11.
- Trigger: A restart from the beginning must undo a change that the program made before MPI_Init to an existing scratch
- file of 5 MiB. With CONTROL=1 the file has 1 MiB.
- Expected segment 5; got status 0 and segment 6.
- Cause: see journal/bugs/scratch-change-before-mpi-init-repeated.md.
- Frequency: 10 of 10 since 04e9480, which adds the limit.
- control passed 3 of 3. Not run on 0ff85c6.

## Fix

The undo log keeps such content in up to an eighth of the available space; for a truncation, rename or removal at most 256 MiB.
If a larger file was opened for an update and has changed, a restart from the beginning ends the job.

Left: the truncation, rename or removal of a larger file is not undone.

## Cost

That space and the copy, before `MPI_Init`. Not measured.

## Test

The case `large-scratch-change-before-mpi-init-repeated`. `changed_uncopied_file_fails_only_a_fresh_start` covers the guard.
