# Deferred error of rename record ends job

## Found by

A random sample of `file-error-reaches-program`.

## Symptom

The agent's write of the record of a directory rename fails, and the file system reports that only at the close. The job
ends with "expected two names".

## Cause

The record was written with `fs::write`, which ignores the result of the close. The agent then linked an empty record into the
log of renames.

## Fix

`nfs::write_file` and `nfs::close_file` check the close. A search found the same mistake in the agent's other records that are
not synced: undo entries, append logs, the markers of caches, fingerprints, the identities of originals and unpublished logs.
They use these functions too.

## Cost

Two more system calls for an undo entry, by count.

## Test

The case `deferred-error-of-rename-record-ends-job`.
