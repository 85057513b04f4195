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

The agent repeats a call that only reads once after `ESTALE`, and otherwise fails the round. Only a report on a
descriptor keeps that error, and only if the staging directory answers. See
[file-errors-design.md](../file-errors-design.md).

## Cost

A rollback if another host removes a file in the moment in which the agent changes it. The program got `ESTALE` then.

## Test

The case `stale-file-system-hides-staged-file`.
