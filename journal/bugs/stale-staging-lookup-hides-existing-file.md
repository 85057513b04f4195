# Stale staging lookup hides existing file

## Found by

Design review, then a tester.

## Symptom

While the program tests for a file that it has written, the agent's lookups of that working copy fail with `ESTALE`. The
FUSE mount fails no other path and no other thread.

Expected: a rollback, as with `EIO`, and a warm start. Got: the file does not exist for the program, which starts cold,
with status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`serve_calls` in staging/src/server.rs takes every `ESTALE` for another host's removal, and passes it on without a
rollback (inferred). One `ESTALE` from the write of a new working copy also failed an `open` in that way (1 of 1).

## Fix

As for [stale-file-system-hides-staged-file](stale-file-system-hides-staged-file.md): `ESTALE` for a name never
reaches the program without a rollback.

## Cost

A rollback per transient error. Nothing without an error.

## Test

The case `stale-staging-lookup-hides-existing-file`.
