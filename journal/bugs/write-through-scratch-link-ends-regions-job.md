# With regions, a write through a link to a new scratch directory ends the job at a restore

## Found by
The review of [weakened tests](../weakened-tests.md).

## Symptom
A wrapper links a directory from `mktemp` into the launch directory and stores a file there, to which the program appends through the link.
A node dies. The job ends with status 2 ("the repeated initialization has linked"), or with status 1 because the file of a saved epoch is gone.

## Cause
The wrapper has no image, because the file that it has made has changed. It starts again and gets another name from `mktemp`. 66209e2a removed
the pairing of such names. The path to status 1 was not traced.

## Fix
Open, and not attempted.

## Test
The case `write-through-scratch-link-ends-regions-job`, which is expected to fail. It is the first variant of `linked-scratch-directory-with-regions`, which 66209e2a deleted.
