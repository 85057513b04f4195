# A repeated wrapper script missed the input that it had unpacked

## Found by

Tester of images.

## Symptom

`gunzip forcing.gz` failed after a node failure, and a year counter advanced twice.

## Cause

The script saw the files of the resumed epoch, with its own first changes.

## Fix

The first initialization records each name that it looks up, and a seal keeps the original of such a name
before the job first changes it. A repeated initialization sees that record below its working copies
(`crates/node/staging/src/initialization/`).

## Cost

See repeated-wrapper-reads-later-files.md.

## Test

The case `wrapper-rerun-reads-epoch-files`.
