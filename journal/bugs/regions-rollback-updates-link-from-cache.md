# A rollback with regions updates a link from a cache

## Found by

Tester of the late fixes of files.

## Symptom

A program with regions reads `table`, its hard link of a file in `~/.cache`. In step 5 it removes that link, writes the next version of the cache's file,
and links it again. Its rank dies before the next checkpoint. Expected: the repeated step 5 reads version 1, as without the fault. Got: it reads version 2,
and the status is 0. 3 of 3. The control has no kill and passes. A regression of ab322801: the build before it and 4d09dfa5 are right.

## Cause

`find_exempt_file` in `crates/node/staging/src/copied_links/unprotected_sources.rs` now accepts files of caches. The rollback brings the right link back, but
regions do not restore the cache, so `refresh_source_links` overwrites the link with what the lost generation has written.

## Fix

[The fix that caused it](link-from-cache-misses-write.md) is undone, and the case is a guard.

## Test

Case `regions-rollback-updates-link-from-cache`.
