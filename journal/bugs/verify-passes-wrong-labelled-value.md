# `verify` passed wrong values, and changed outside files

## Found by

Journal; reproduced by a tester.

## Symptom

"soil moisture memory" and a row below a timing table passed; `--method step` overwrote a file.

## Cause

The labels were too wide, trailing zeros made a number look coarse, and stepping left outside files unstaged.

## Fix

Labels must be unambiguous, trailing zeros count as digits, and both methods capture outside files.

Left: A wrong result that is labelled as CPU time, wall time, memory usage or a process id is still skipped, and listed.

## Cost

None.

## Test

The case `verify-passes-wrong-labelled-value`.
