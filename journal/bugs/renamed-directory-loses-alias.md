# `renamed-directory-loses-alias`

## Found by

Tester of the wrapper fixes.

## Symptom and cause

- Class: LOST (status 0 unless the script checks). Priority: P1. No regression: 0ff85c6 has it too. Not in the known issues. Promises: B11, G2, G3.
- Trigger: images, one node kill. Wrapper: `model running/output.$$; mv running finished; cat finished/output.$$ > result; rm -r finished`.
- Expected: result has 850 bytes. Got: cat finds no file, result is empty, and the script removes the output.
- Cause: an alias marker's key is the whole name (staging/src/initialization/aliases.rs), and does not follow a rename of an ancestor.
- Frequency: 2 of 2 on e587fcc (once with mktemp names), 2 of 2 on 0ff85c6. Control (no kill): right.
- Possible fix: on a directory rename, create the markers of the aliases below it for the new parent.

## Fix

A directory rename creates the markers for the new parent. All workers read the markers of the file names that have any.

## Cost

One marker lookup per use of such a file name. Not measured.

## Test

The case `renamed-directory-loses-alias`.
