# Listing shows directory that user has removed

## Found by

Tester of files.

## Symptom

The user moves or removes `output/month1`, a finished directory that the job has created and published. Several epochs
later the program lists `output`. There is no fault.

Expected: no entry, as under mpiexec. Got: the listing still has `month1`, with status 0. In single trials of the same
state, the program's `tar` of `output` failed with status 1, `rmdir output` gave ENOTEMPTY, and `mv output final`
published the removed directory and a removed symbolic link again.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

The working copies of directories and symbolic links are never evicted at a seal, and only `find_current_entry`
(crates/node/staging/src/published_entries.rs) drops an outdated one. `list_entries` (workspace.rs) uses `find_entry`,
and so do `check_removal` and the rename of a directory. By the code, a rollback discards those copies, so the result
also depends on failures.

## Fix

A call that lists, renames or removes a directory first evicts the working copies in it whose published entries are
gone. A file that a rank held at the last seal stays listed. See [the design](../outside-edits-design.md).

## Cost

Counted: two to four lookups per working copy in that directory.

## Test

Case `listing-shows-directory-that-user-has-removed`.
