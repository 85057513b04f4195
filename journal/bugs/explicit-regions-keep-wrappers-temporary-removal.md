# Explicit regions keep wrappers temporary removal

## Found by

Design review, then a tester.

## Symptom

With `--snapshot regions`, a wrapper tests for and removes a temporary file of 5 bytes that an earlier job has left. A
worker dies, and the wrappers start again because of that change.

Expected: the wrapper finds the file again, or the job stops. Got: it takes the branch of a cold start, and the status
is 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`record_change` in staging/src/temporary.rs adds an undo entry for an existing file only if `is_imaged ||
may_use_images`, and `--snapshot regions` sets neither (inferred).

## Fix

Before the first checkpoint call, the removal or truncation of an existing temporary file gets an undo entry in every mode, and
`switch_to_regions` keeps it like that of a creation. Appends and updates still get none: other processes can share such a file,
and Fortran opens inputs for writing.

## Cost

One copy of each such file, within the limits for changes before `MPI_Init`. Counted.

## Test

Case `explicit-regions-keep-wrappers-temporary-removal`.
