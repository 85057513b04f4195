# A rollback discarded another process's write to a file that the job rewrites

## Found by

The list of known issues.

## Symptom

The job and another process both write a temporary file, and a node dies. The other process's bytes exist nowhere afterwards.

## Cause

Linux does not record who has written a byte, so the rollback must undo both writes. It kept no copy.

## Fix

`undo_log/displaced_versions.rs` keeps each version that a rollback replaces. It lies in the undo log, since a file beside the original would change the
program's listings and its `rmdir`. At the job's end, the versions of removed files and the prefixes of the final file go; the rest stays, with a warning.

Cost: a link or copy per changed file and rollback, at most 256 MiB per temporary directory. A job that leaves a rewritten scratch file behind gets the warning without any
other writer. Left: files above 64 MiB.

## Test

The case `rollback-discards-write-to-rewritten-temporary-file`.
