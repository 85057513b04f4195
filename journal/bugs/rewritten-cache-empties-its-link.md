# A rewritten cache file empties its link

## Found by

Tester of the late fixes of files.

## Symptom

The program hard-links a file of `~/.cache` into the launch directory, and later writes the same content to the cache's file again, with `O_TRUNC`.
A checkpoint falls into that rewrite, and a node dies. Expected: the results of `mpiexec`. Got: status 0, the program reads 0 bytes from the link,
and the published link stays empty. 4 of 4. The control has no kill and passes.
A regression of ab322801: the build before it and 4d09dfa5 are right.

## Cause

`find_exempt_file` in `crates/node/staging/src/copied_links/unprotected_sources.rs` now accepts files of caches, so `update_written_sources` copies
the truncated file to the link at the seal. The restore then gives the cache's file a new inode, `find_source` no longer finds it, and the link keeps
that transient content. Before, it kept the content that it had at the `link`.

## Fix

[The fix that caused it](link-from-cache-misses-write.md) is undone, and the case is a guard.

## Test

Case `rewritten-cache-empties-its-link`.
