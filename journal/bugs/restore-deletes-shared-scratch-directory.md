# A restore deleted other jobs' files in a dated temporary directory

## Found by

Review of file errors.

## Symptom

Files that another process had stored in `/tmp/results-DATE` were gone after a node failure.

## Cause

The restore removed the rank's old directory recursively, to put a link there.

## Fix

Nothing is removed recursively. A directory is renamed only if it has no entries but the rank's; otherwise
only those move. Only a directory that the job has created is paired.

## Cost

None known.

## Test

The case `restore-deletes-shared-scratch-directory`.
