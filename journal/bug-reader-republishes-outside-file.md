# An unchanged working copy was sealed as a change

## Found by
Tester of files.

## Symptom
A program that only read files which another process replaced ended with a conflict.

## Cause
The original could change between the test for an outdated copy and the comparison with it.

## Fix
The sealer repeats that test after a comparison that finds a difference or fails, and then discards the result.

## Cost
Two lookups per changed file; not measured.

## Test
The case `reader-republishes-outside-file`.
