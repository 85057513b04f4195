# A job that no restore can continue gave no warning

## Found by

Tester of wrappers and APIs, as a part of [the stop at the first failure](regions-initialization-refused-only-at-first-failure.md).

## Symptom

The initialization reads a file that steps update, or creates a name with its process id. The job saves epochs without a message.

## Cause

Only a restore ran the checks.

## Fix

The first seal that shows either prints a warning with the name, once per job. It cannot stop the job: a restored rank may skip the read, and the number may be a coincidence.

## Cost

A program that reads its restart file only on a fresh start, and later rewrites it, gets one needless warning.

## Test

Case `regions-initialization-gives-no-warning`.
