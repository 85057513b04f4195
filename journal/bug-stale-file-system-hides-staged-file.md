# Stale file system hides staged file

## Found by

Tester of files.

## Symptom

The whole shared file system returns ESTALE for a moment between two epochs (a FUSE mount; a `stat` on NFS 3 during
`exportfs -u` for 0.7 s did the same, in 1 of 1 runs). In that time the rank opens its own unpublished file for reading,
which the program treats as optional.

Expected: a rollback and `forcing=7`, as with EIO. Got: `fopen` fails, nothing rolls back, and the job succeeds with
`forcing=0`.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`serve_calls` in crates/node/staging/src/server.rs takes every ESTALE of a forwarded call for another host's removal of
the file (`may_be_removal`), and only passes it to the program. That includes errors of the agent's own markers,
counters and listings.

## Fix

Open. The finder proposes: Pass ESTALE on only if the staging directory still answers, as `is_only_file_stale` of the
preloaded library does, and only for the program's own path. With single injected errors, an `open` with `O_CREAT` and a
listing also got ESTALE, and the job ended with status 0 without its log.

## Test

Case `stale-file-system-hides-staged-file`, which is expected to fail.
