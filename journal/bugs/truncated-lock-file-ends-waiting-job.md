# An empty lock file of two jobs ended one of them

## Found by
Tester of the lock fixes.

## Symptom
Two jobs opened one lock file with `fopen("w")`, and one ended with status 2.

## Cause
The other job's publication gave the file a new time or inode, which counted as an edit of a held file.

## Fix
An empty working copy does not conflict with an empty published file, and is published in place.

## Cost
None.

## Test
The case `truncated-lock-file-ends-waiting-job`.
