# A touched scratch file survived a rollback

## Found by

Tester of the parent fix.

## Symptom

The repeated wrapper found the files of its first run, and failed or took another branch.

## Cause

Any change by another process made the restore keep the file.

## Fix

Only a file that is older than the job is kept, and only if its length has changed.

## Cost

Another process's write to a temporary file that the job has created, or one that keeps the length, was undone again.
Process-tree images repeat no wrapper, so this fix is withdrawn; see temporary-files.md.

## Test

Case `touched-scratch-file-survives-rollback`.
