# A write to a cache file with an open link ends the job

## Found by

Tester of the late fixes of files.

## Symptom

The program hard-links a file of `~/.cache` into the launch directory, links that name again, opens one link for reading, and appends to the cache's
file. It reads nothing, and removes both links. No fault. Expected: status 0. Got: status 1 or 2, with 'the program has written "first" after it had
made the hard link', although it has written neither link. 4 of 4. The control closes the link first and passes.
A regression of ab322801: the build before it and 4d09dfa5 are right.

## Cause

`find_exempt_file` in `crates/node/staging/src/copied_links/unprotected_sources.rs` now accepts files of caches. `update_source_group` updates the
closed link and skips the open one, and `check_member` then takes their difference for a missed write.

## Fix

[The fix that caused it](link-from-cache-misses-write.md) is undone, and the case is a guard.

## Test

Case `write-to-cache-with-open-link-ends-job`.
