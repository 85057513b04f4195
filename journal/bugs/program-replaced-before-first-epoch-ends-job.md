# Program replaced before first epoch ends job

## Found by

Design review, then a tester.

## Symptom

With regions, the user rebuilds a program behind `env` during its initialization. A worker dies after later epochs.

Expected: the restore runs the first version. Got: status 2, "differs from the file with which the job started". A
replaced wrapper script does the same (1 of 1). An unwrapped program, and all three with images, survived.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`get_held_files` in staging/src/code_files/held.rs opens the files by name only at the first saved epoch.

## Fix

A worker's agent holds each of the user's files from its report on. Its first seal stores those that are replaced by then, and the
lists take over its descriptors at the first saved epoch.

## Cost

Counted: the first seal computes the digests of the user's code files once more.

## Test

Case `program-replaced-before-first-epoch-ends-job`.

The variant `regions-launch-early` of `replaced-code-files-keep-first-version` required a refusal for a library that is replaced at that time.
It now requires the result of the first version.
