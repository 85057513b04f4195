# An output path ignored the user's edit

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

After a log rotation, the job failed or published the old content again.

## Cause

Only path calls refreshed a working copy, and nothing refreshed a tail file.

## Fix

A request refreshes the name, and drops a published tail file whose original has changed.

## Cost

A few lookups per UPDATE, and per first APPEND of an epoch.

## Test

The case `output-path-ignores-user-edit`.
