# A repeated initialization read a changed parameter file

## Found by

Journal; reproduced by a tester.

## Symptom

Under regions, the result differed with status 0 after the program or the user had rewritten an input.

## Cause

Nothing recorded what the initialization read.

## Fix

The first initialization records each name that it looks up, and a seal keeps the original of such a name
before the job first changes it. A repeated initialization sees that record below its working copies
(`crates/node/staging/src/initialization/`). The first cut also copies the small files that were read. If the
user changes a file without a copy, the repeated read ends the job with status 2. Left: the job's own changes are seen by
reads after the
program has asked whether it resumes, and in the Rust API.

## Cost

See repeated-wrapper-reads-later-files.md.

## Test

The case `reinitialization-reads-changed-input`.
