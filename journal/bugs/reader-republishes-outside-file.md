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

## A later failure of that case
The job ended once with "another process has changed ... while a rank holds it open". A read whose file had been replaced called `check_held_copy`, which
looks the file up again. If the producer had meanwhile replaced it once more, and the kernel had reused the first inode number, that looked like an edit in place.
The check is needed only for a file that the job has published, and now runs only then. This cause is inferred from the code; the case failed 1 of 8 concurrent runs before, and 0 of 24 after.
