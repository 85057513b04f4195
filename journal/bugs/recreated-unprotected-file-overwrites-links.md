# A recreated unprotected file overwrites the links of earlier files

## Found by

Tester of the fixes to ranks and hard links.

## Symptom

Each step writes `../exchange/snapshot.tmp` in an `--unprotected-directory`, calls `link` to `snapshot.N` in the launch directory, and
removes the first name. The file system reports no birth time and reuses inode numbers (NFS, FUSE, ext4 with 128-byte inodes). There is no fault.

Promise: the files equal those of a plain run, and no output is lost.

Expected: `snapshot.N` has `step=N`. Got: status 0, no warning, and all 40 files have `step=40`. The 39 earlier snapshots are lost.

Frequency: 5 of 5. A new source name in each step shows it too. The control, which keeps all sources, passes. This is a regression of 2ace2836: the build before it passes.
With birth times, 400 steps were right.

## Cause

`staging/src/copied_links/unprotected_sources.rs`. The link is a copy, so the `unlink` frees the source's inode, and the next file gets
its number. Without a birth time `NamedFile::id` is only that number. `check_source_call` keeps `sources/ID` and its groups after a
`RemoveFile`, or a rename over the source, so `find_source` takes the new file for the old one, and `update_source_groups` copies it over
every earlier link. A removal by another process needs more than forgetting the source at that call: for example the file handle of
`name_to_handle_at`, whose generation differs, or no updates where the file has no birth time.

## Fix

A source's id includes its file handle, except on FUSE. A file with neither a handle nor a birth time is no source, so its links stay copies, as they
were before 2ace2836. The job's removal of a source also removes its markers. Cost, counted: a `statfs` and a `name_to_handle_at` per inspected source.

## Test

Case `recreated-unprotected-file-overwrites-links`.
