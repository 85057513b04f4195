# An exclusive creation succeeded on an earlier job's result

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

After a node failure, `mkdir run-0` succeeded although an earlier job had made it, and the job overwrote that
result.

## Cause

A repeated initialization could create any published name exclusively, and every file in the launch directory
counts as published.

## Fix

The first initialization records each name that it looks up, and a seal keeps the original of such a name
before the job first changes it. A repeated initialization sees that record below its working copies
(`crates/node/staging/src/initialization/`). A rank that knows that it resumes may still create a published
name exclusively, but only one that did not exist before the job.

## Cost

See repeated-wrapper-reads-later-files.md.

## Test

The case `reinitialization-exclusive-create-succeeds`.
